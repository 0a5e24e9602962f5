# A pack that lost its last byte lost all its parts

**Found by** an independent test that followed up leads.

**How it showed.** Twenty days were holes, although every part and both tables were in the file.

**Cause.** Only the table said where a part lay, and it was looked for only at a fixed distance from the end. A pack without one was deleted if the index listed none of its parts.

**Fix.** Without a table, the parts are found by their footers, around bad sectors too. The pack is kept until status has three copies of every row and its size has stood for two minutes. Its listed parts then get files of their own. An unlisted part with no readable footer waits for the same: it used to go once the node held all that it knew, and a keeper may not know what it had.

**Cost.** Until then, each opening of one of its parts reads the whole pack.

**Test.** `TestThePartsOfAPackWithNoTableAreFound`, `TestAPackThatIsBeingCopiedInIsLeftAlone`.
