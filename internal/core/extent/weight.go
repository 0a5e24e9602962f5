package extent

// Weight is a measure of how many rows the writes have, for estimates. It takes them to be alike, and spread evenly over their keys.
func (e Extent) Weight() (w float64) {
	for _, span := range e.Spans() {
		w += float64(span.IDs.Count()) * span.Keys.Fraction()
	}
	return w
}
