# Compaction is planned in layers

## Problem

Size-tiered merging usually counts files. Here one logical run of rows can be hundreds of files: the outputs of a split,
or the slices of a heal. Counting those as small files would rewrite a backlog just after fetching it, and could join what
a split had just cut, for ever.

## Options

| Option | Verdict |
|---|---|
| Tier by file size | Not built: it has both faults above |
| Tier by bytes per unit of key range | Not built: one tenant's keys fill 2⁻³² of the space, so width says nothing |
| **Tier layers of key-disjoint parts** | A split or a fetch changes no layer, so neither provokes a merge |

With at least 8 layers to a merge and fourfold growth, a byte is rewritten 2.33 times over 144 equal flushes and 3.02 times over
1,440 (`TestWriteAmplificationAndLayersStayLow`, which takes an output to be as large as its inputs). No other fan-in was measured.

Counting rows cannot show that they are conserved, because identical rows collapse. So a job decodes every block that it
encodes and compares a fingerprint, and looks for each input row only in a series where some collapsed.

## What failed

- A split into parts of a few hundred bytes took 10 s instead of one job. Series lose their shared labels in tiny blocks, so
  each output was over the limit and was split again. The estimate now allows for that, and a footer no longer counts toward
  the limit. A 500-way split into 2 KiB parts takes 0.4 s in its test.
- `All` planned again after every conflict, without limit. A test hung when one input conflicted every time. It now gives up
  after 1,000.
