package member

import "slices"

// controlAddrs says where control is. Control's machines may all be replaced while a node
// runs, so the node learns of new ones from its heartbeats, and keeps them for its next start.
type controlAddrs struct {
	// Given is what the operator gave this start, and Learned the other addresses that control last named.
	Given, Learned []string
}

func (c *controlAddrs) all() []string { return slices.Concat(c.Given, c.Learned) }

// recallControls takes up the addresses that an earlier start learned, unless the operator has since given
// others. Then the disk may have been moved to another cluster, and must not find its way back to the old one.
func (s *Session) recallControls(stored *controlAddrs) {
	if stored != nil && slices.Equal(stored.Given, s.Controls) {
		s.controls.Store(stored)
	}
}

// learnControls notes the addresses that control has named as its own.
func (s *Session) learnControls(named []string) {
	learned := slices.DeleteFunc(named, func(addr string) bool { return slices.Contains(s.Controls, addr) })
	if slices.Equal(learned, s.controls.Load().Learned) {
		return
	}
	s.Log.Info("control's addresses differ from --control, and all will be tried", "others", learned)
	s.controls.Store(&controlAddrs{Given: s.Controls, Learned: learned})
	s.View.revision.Add(1)
	s.View.changed.Notify()
}
