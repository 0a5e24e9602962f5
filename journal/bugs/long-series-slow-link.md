# Over a slow link, a block that took over 10 s was asked for again for ever

**Found by** an independent test of repair.

**How it showed.** One series had a block of 3 MB, and the links carried 250 kB/s. A wiped node threw away what had come every 10 s, and never got the series behind it.

**Cause.** A call to a source had 10 s in all, and brings at least one whole block.

**Fix.** Such a call now ends after 10 s in which no reply is arriving (`rpc.Message.Silence`, `await` in `internal/peer/transport/conn.go`). A reply counts only while it is
half read, since a stuck handler's server still answers knocks. The server gives each 256 KiB of a long reply a deadline of its own.

**Cost.** A source that trickles keeps a call, but its work is still taken over by a source that is four times as fast.

**Tests.** `TestAReplyThatKeepsArrivingOutlastsTheSilence`, `TestASilentCallEndsThoughItsConnectionAnswersKnocks`.
