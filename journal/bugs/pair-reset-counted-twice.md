# A reset that both twins saw was counted twice

It has one cause and one fix with [pair-counter-leaps](pair-counter-leaps.md).
