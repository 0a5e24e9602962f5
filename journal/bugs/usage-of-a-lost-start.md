# A day was complete, and lacked what a forgotten start had served

- **Found by:** a review of [the chain of sheets](usage-short-with-no-mark.md), and then an independent test. Release 0.8.0 has it.
- **Showed as:** A node starts while control is down, answers a query and dies, and its disk is rolled back. The day has no note. Rolling control back with the disk does the same.
- **Cause:** Until its first handover, only control and its own disk knew of a process.
- **Fix:** At its first count, a process tells up to four other nodes, and the request waits for one of them. They note that on their own sheets, so it is saved or their chains break. A report names each such process that has no sheet.
- **Not chosen:** Handing over an empty first sheet. A sheet goes to one collector only, so a frozen one would delay the answer or lose it. It would also lack the number of its start, which marks every such day.
- **A wrong guess:** The first build told the nodes of its roster. A start that has not reached control has none, and borrows its routes.
- **Cost:** One round trip for the first request of a process, and half a second if no node answers. A large answer is sent before it is counted, so a crash in that instant still goes unnoted. Nodes of 0.8.0 neither tell nor note.
- **Tests:** `TestANodeThatServesWithoutControlAndIsRolledBackMarksTheUsage` and `TestANodeThatIsRolledBackWithControlMarksTheUsage`.
