# Blocks that were compacted during the listing were skipped

- **Found by** an independent test of imports.
- **How it shows.** The import exited 0 with a third of the rows.
- **Cause.** Marks of deletion were read after the list of blocks, which lacked the successor.
- **Fix.** Each directory is listed again after its blocks are described, until it has nothing new.
- **Cost.** Two more listings for each tenant.
- **Test.** `TestAnImportFindsWhatIsCompactedWhileItLists`.
- **Not chosen.** Listing the whole bucket until it is still would never end beside a large Mimir.
