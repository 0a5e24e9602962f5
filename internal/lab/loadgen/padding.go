package loadgen

// paddingName sorts after every other label.
const paddingName = "trace"

// appendPadding appends a series' value of that label: Config.Padding random characters.
func (w *Workload) appendPadding(buf []byte, series int) []byte {
	const alphabet, bitsEach = "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_", 6
	key := w.hash(saltPadding, series, 0)
	var random uint64
	for i := range w.cfg.Padding {
		if i%(64/bitsEach) == 0 {
			random = mix(key, uint64(i))
		}
		buf = append(buf, alphabet[random%uint64(len(alphabet))])
		random >>= bitsEach
	}
	return buf
}

// appendPaddingLabel appends it as a `labels` field of a remote-write TimeSeries, unless there is no padding.
func (w *Workload) appendPaddingLabel(buf []byte, series int) []byte {
	if w.cfg.Padding == 0 {
		return buf
	}
	return w.appendPadding(appendLabelHead(buf, paddingName, w.cfg.Padding), series)
}
