# `verify` failed a healthy cluster after its old nodes were forgotten

**Found by** an independent test of a record of clients.

**How it showed.** For up to a minute it said `unchecked`: no member is left to ask.

**Cause.** It went by the asked node's records of other nodes' shards, which are read once a minute.

**Fix.** It begins with a census, and adopts the records that the members show. A node also reads the records again when it hears that another is forgotten.

**Test.** `TestVerifyGoesByTheNewestRecords`.
