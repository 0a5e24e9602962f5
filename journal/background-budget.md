# One budget for background work
