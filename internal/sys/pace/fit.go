package pace

import "time"

const (
	// No piece is made smaller than leastFitBytes, or than a disk of usualSpeed moves in the time of a commit.
	// On one that seeks, smaller pieces would delay commits as much, and do little.
	leastFitBytes, usualSpeed = 128 << 10, 128 << 20
	// A commit is delayed if it takes delayFactor times as long as in the calm, and delayMargin more.
	delayFactor, delayMargin = 1.5, 250 * time.Microsecond
	// Pieces halve if mostDelayed of commitsPerVerdict were, and otherwise grow by 1/growthShare. The calm is a mean of about calmCommits.
	mostDelayed, commitsPerVerdict, growthShare, calmCommits = 6, 8, 32, 64
	// A disk whose commits take seekTime may need as long for each piece, however small. Under a limit, a piece
	// then has the time of seeksPerPiece. Otherwise seeks would fill the disk at any limit, which would fall to nothing.
	seekTime, seeksPerPiece = 4 * time.Millisecond, 16
)

// fit sizes pieces by how long they delay commits. On a disk that is a plain queue, each waits for the pieces ahead of it at any rate.
type fit struct {
	bytes int64
	// calm and quickest are the usual and the least time of a commit with no piece at the disk, or zero if none has been seen.
	calm, quickest time.Duration
	// commits counts those beside pieces since the last verdict, and longest is the time of the slowest piece.
	commits, delayed int
	longest          time.Duration
	// seeks says that the disk has been full of small pieces, of which it did only one in the time of a commit.
	seeks bool
}

func (f *fit) noteCalm(took time.Duration) {
	if f.calm == 0 {
		f.calm, f.quickest = took, took
	}
	f.calm, f.quickest = f.calm+(took-f.calm)/calmCommits, min(f.quickest, took)
}

// noteBeside takes in a commit that may have waited for pieces of some size.
func (f *fit) noteBeside(took time.Duration, piece int64) {
	// A delay that is longer than any piece has some other cause.
	if f.calm > 0 && took > time.Duration(delayFactor*float64(f.calm))+delayMargin && f.longest >= (took-f.calm)/2 {
		f.delayed++
	}
	if f.commits++; f.commits < commitsPerVerdict {
		return
	}
	if f.delayed >= mostDelayed {
		f.bytes = max(min(f.bytes, piece)/2, f.leastBytes())
	} else {
		f.bytes += f.bytes / growthShare
	}
	f.bytes, f.commits, f.delayed, f.longest = min(f.bytes, maxPieceBytes), 0, 0, 0
}

func (f *fit) leastBytes() int64 { return max(leastFitBytes, int64(usualSpeed*f.quickest.Seconds())) }

// noteFull takes in a period in which the disk was full.
func (f *fit) noteFull(o observation) {
	const smallShare = 4
	oneByOne := time.Duration(o.pieces)*f.quickest <= o.length
	f.seeks = f.seeks || f.quickest >= seekTime && oneByOne && o.bytes/o.pieces < f.leastBytes()/smallShare
}

// pieceTime returns the least time of a limited rate that one piece should take.
func (f *fit) pieceTime() time.Duration {
	if !f.seeks {
		return 0
	}
	return min(seeksPerPiece*f.quickest, 2*period)
}
