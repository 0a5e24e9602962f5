# Moves back to a node timed out again and again

- **Found by:** the simulator, in `TestAZonesSeatsMoveNoFasterThanMovesFinish`, where each hop of a proposal takes 2 s.
- **Showed as:** the same 25 moves were begun and abandoned every six seconds for ten minutes.
- **Cause:** the node's proposals timed out through a control process that passes calls on, and got through to the active one only after the move was abandoned.
  The node then preferred the active one, until a heartbeat that had been waiting at the first was answered and set the preference back.
- **Fix:** a call that succeeds where it began leaves the preference alone.
- **Cost:** none.
- **Test:** that story, on seed 2.
- **Tried first:** a longer rest after each abandoned move. Five of nine seeds still failed.
