# Junk over a pack's marks could erase an intact part

- **Found by** an independent review of the code, and then shown in a test of the store.
- **Cause.** Marks have no checksum, and one byte of junk in 256 says "deleted". The next start then punched out that part, which may have been the last copy.
- **Fix.** A mark beside two or more bytes that no node writes is not believed. The pack is read as one with no table, whose parts are found by their footers.
- **Cost.** Such a pack is taken apart, like any with no table.
- **Left.** Junk of one or two bytes that happens to be the mark cannot be told from one. It costs that copy of one part, as junk in the part's footer would.
- **Test.** `TestJunkOverAPacksMarksDeletesNoPart`.

## Two other leads of that review

| Suspected | Why it is no bug |
|---|---|
| A mirror that is cut at the end of a record passes as whole | It is in memory, where nothing cuts a file. A process that dies between two records has acknowledged neither, and a write that fails removes the mirror first. |
| A later backup believes the member with the finest time bounds | That is right if every member's bounds are true, which queries and repair need as well. The one way in which they could be false is [fixed](wrong-time-bounds-after-damage.md). |
