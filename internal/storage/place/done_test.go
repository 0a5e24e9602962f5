package place

import "testing"

// A mirror that deletes nothing keeps the file, and so does a PUT that arrives late.
func TestABackupStaysFinishedIfTheMarkOfItsBeginningComesBack(t *testing.T) {
	x := newTester(t)
	first, last := x.backUp(1, 1).ID, x.backUp(1, 2).ID
	x.NoError(x.put(x.ctx, string(last)+begunSuffix, nil))
	chosen, _, err := x.Choose(x.ctx, "")
	x.NoError(err)
	x.Equal(last, chosen.ID)

	_, err = x.Expire(x.ctx, Policy{Keep: 1})
	x.NoError(err)
	l, err := x.list(x.ctx)
	x.NoError(err)
	x.NotContains(l.names, string(first)+doneSuffix)
}
