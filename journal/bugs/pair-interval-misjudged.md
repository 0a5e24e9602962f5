# A pair's scrape interval was misjudged

It has one cause and one fix with [pair-counter-leaps](pair-counter-leaps.md).
