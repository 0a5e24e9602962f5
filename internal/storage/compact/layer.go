package compact

import (
	"slices"

	"github.com/corvane-telemetry/stemma/internal/core/extent"
)

// layer is a set of parts that share no key, such as the outputs of one split or
// the slices fetched from one part. A query reads a series once for each layer,
// so merges are planned in layers, not in parts.
type layer struct {
	parts []*candidate
	keys  extent.Ranges
	bytes int64
}

// layersOf packs parts into few layers, and sorts those by size.
func layersOf(parts []*candidate) []layer {
	// Siblings hold the same writes. They are packed first, so that two split
	// parts of like size do not interleave into more than two layers.
	var families []layer
	for _, siblings := range groupBy(parts, func(c *candidate) string { return string(c.extent.IDs().Append(nil)) }) {
		var family []layer
		for _, c := range siblings {
			family = fit(family, layer{[]*candidate{c}, c.keys, c.bytes})
		}
		families = append(families, family...)
	}
	slices.SortStableFunc(families, bySize)
	var layers []layer
	for _, family := range slices.Backward(families) {
		layers = fit(layers, family)
	}
	slices.SortStableFunc(layers, bySize)
	return layers
}

// fit adds more to the first layer that has room for its keys, or as a new one.
func fit(layers []layer, more layer) []layer {
	for i := range layers {
		if l := &layers[i]; !slices.ContainsFunc(more.keys, l.keys.Overlaps) {
			*l = layer{append(l.parts, more.parts...), l.keys.Union(more.keys), l.bytes + more.bytes}
			return layers
		}
	}
	return append(layers, more)
}

// longest returns the size of the layer's longest block, as far as it is known.
func (l layer) longest() (bytes int64) {
	for _, c := range l.parts {
		bytes = max(bytes, c.longest)
	}
	return bytes
}

func bytesOf(layers []layer) (bytes int64) {
	for _, l := range layers {
		bytes += l.bytes
	}
	return bytes
}

// partsOf returns the parts of layers, sorted by first key.
func partsOf(layers []layer) (parts []*candidate) {
	for _, l := range layers {
		parts = append(parts, l.parts...)
	}
	slices.SortStableFunc(parts, byFirstKey)
	return parts
}

// overlapping cuts parts, sorted by first key, wherever none reaches across.
func overlapping(parts []*candidate) (groups [][]*candidate) {
	for len(parts) > 0 {
		n, reach := 1, parts[0].hull().Last
		for ; n < len(parts) && !reach.Less(parts[n].hull().First); n++ {
			if last := parts[n].hull().Last; reach.Less(last) {
				reach = last
			}
		}
		groups, parts = append(groups, parts[:n]), parts[n:]
	}
	return groups
}

// groupBy groups parts with equal keys, keeping their order.
func groupBy[K comparable](parts []*candidate, keyOf func(*candidate) K) (groups [][]*candidate) {
	places := map[K]int{}
	for _, c := range parts {
		key := keyOf(c)
		at, seen := places[key]
		if !seen {
			at, places[key] = len(groups), len(groups)
			groups = append(groups, nil)
		}
		groups[at] = append(groups[at], c)
	}
	return groups
}
