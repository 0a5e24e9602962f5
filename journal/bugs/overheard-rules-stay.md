# Rules that a node had overheard from a dead control hid later commands

- **Found by:** an independent test of deletion. b277ae0 has it too.
- **Showed as:** two nodes took from a peer the table of a control that had since been put back. A confirmed `--undo` or `delete` then had no effect on them, though both reached control.
- **Cause:** what peers had said was replaced only once control's version had caught up with it.
- **Fix:** each rule that control has told a node goes before a peer's earlier rule for that tenant (`Rules.Beside`). Within one history that changes nothing.
- **Left until cluster version 7:** a failed command for the same tenant can have the higher version. That is [`old-control-rules-win`](old-control-rules-win.md).
- **Cost:** a pass over the table when a node hears news while its peers are ahead of control.
- **Test:** `TestAFailedCommandThatPeersHaveOverheardHidesNoLaterOne`.
