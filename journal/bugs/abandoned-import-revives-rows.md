# An abandoned import brought deleted rows back

- **Found by** an independent test, on real processes of 0.8.0.
- **How it showed.** An import of 60,000 rows went to a paused node. Its client gave up, sent them elsewhere, and then deleted them. When the node resumed, 50,000 came back.
- **Cause.** The client's close waited behind its unsent bytes, so the node saw no hang-up. It saved the first batch before the body's end, and made it exempt from the deletion, of which it had just heard.
- **Fix.** Before such rows are saved, the node reads the body ahead. The sender must still be there at its end, or send 16 MiB more, which is more than two kernels hold by default. To wait always for the end was simpler, but would have refused large corrections. The time of the first bytes is no guide, since a paused node learns of the connection and the deletion together. Kernels and proxies that together hold over 16 MiB of a closed connection would still get past this.
- **Test.** `TestAnImportReplacesDeletedRowsOnlyIfItsSenderIsStillThere`.
- **Cost.** An import of rows that a deletion covers takes up to 16 MiB more memory, and gets a 503 if there is none.
