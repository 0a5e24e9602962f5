package quorum

// RebuildGap puts a rebuild's epoch above any that the lost control issued and no witness saw.
const RebuildGap = 1_000_000

// generationRandomBits is how many bits of a generation tell apart the controls of one epoch.
const generationRandomBits = 20

// NewGeneration picks a generation above those of earlier epochs, and unlike another control's at this one.
func NewGeneration(e Epoch, random uint64) uint64 {
	return uint64(e)<<generationRandomBits | max(random>>(64-generationRandomBits), 1)
}

// Rivals reports whether two generations are of rebuilds that knew nothing of each other. Those give
// out the same epochs and start counts for different records, so no fence keeps their starts apart (rule 8).
func Rivals(a, b uint64) bool {
	early, late := min(a, b)>>generationRandomBits, max(a, b)>>generationRandomBits
	return a != b && early >= RebuildGap && late-early < RebuildGap
}
