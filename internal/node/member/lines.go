package member

import "github.com/corvane-telemetry/stemma/internal/control/calendar"

// A longer retention reaches nodes at different times. Writes and polls carry the newest lines that their
// senders have heard, so the members that save a row of a reopened day tell every later query of that day.

// Lines returns those of the newest calendar that the node has heard, from control or a peer.
func (v *View) Lines() calendar.Lines {
	lines := v.Clock.Calendar().Lines()
	if heard := v.Clock.overheard.Load(); heard != nil && heard.Supersedes(lines) {
		return *heard
	}
	return lines
}

// OverhearLines takes a peer's lines, if they are the newest so far.
func (v *View) OverhearLines(lines calendar.Lines) {
	for lines.Time != 0 {
		old := v.Clock.overheard.Load()
		if (old != nil && !lines.Supersedes(*old)) || v.Clock.overheard.CompareAndSwap(old, new(lines)) {
			return
		}
	}
}

// Lines is View.Lines.
func (r *Routes) Lines() calendar.Lines { return r.view().Lines() }

// OverhearLines is View.OverhearLines.
func (r *Routes) OverhearLines(lines calendar.Lines) { r.view().OverhearLines(lines) }
