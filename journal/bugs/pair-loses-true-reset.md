# A reset at a switch between twins was lost

It has one cause and one fix with [pair-counter-leaps](pair-counter-leaps.md).
