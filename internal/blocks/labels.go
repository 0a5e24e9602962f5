package blocks

import (
	"fmt"

	"github.com/prometheus/prometheus/model/labels"
)

// mimirsOwnLabels are the external labels with which Mimir and Cortex sort their blocks. They reach no answer there.
var mimirsOwnLabels = []string{"__org_id__", "__ingester_id__", "__shard_id__", "__compactor_shard_id__", "__out_of_order__"}

// labelling gives a block's series the labels that remote write would have sent.
type labelling struct {
	// source are the block's external labels, and added what --label has made of them.
	source, added labels.Labels
	removed       []string
}

func newLabelling(external map[string]string, flags []labels.Label) labelling {
	b := labels.NewBuilder(labels.FromMap(external)).Del(mimirsOwnLabels...)
	l := labelling{source: b.Labels()}
	for _, flag := range flags {
		if b.Set(flag.Name, flag.Value); flag.Value == "" {
			l.removed = append(l.removed, flag.Name)
		}
	}
	l.added = b.Labels()
	return l
}

func (l labelling) apply(own labels.Labels) labels.Labels {
	b := labels.NewBuilder(own).Del(l.removed...)
	l.added.Range(func(external labels.Label) {
		if own.Get(external.Name) == "" {
			b.Set(external.Name, external.Value)
		}
	})
	return b.Labels()
}

// refuseMergedSources fails those of a tenant's blocks that have the same time from different servers, if --label makes the servers alike.
func refuseMergedSources(blocks []*block) {
	alike := map[string][]*block{}
	for _, b := range blocks {
		key := b.labelling.added.String()
		for _, other := range alike[key] {
			if overlap(b.times(), other.times()) && !labels.Equal(b.labelling.source, other.labelling.source) {
				b.err = fmt.Errorf("--label would mix the series of %s with those of %s; keep a label that tells them apart", b.labelling.source, other.labelling.source)
				other.err = b.err
			}
		}
		alike[key] = append(alike[key], b)
	}
}
