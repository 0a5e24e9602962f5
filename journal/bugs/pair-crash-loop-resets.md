# A pair lost the resets of a crash loop

It has one cause and one fix with [pair-counts-too-many](pair-counts-too-many.md).
