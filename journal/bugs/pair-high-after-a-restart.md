# A pair's `irate` was above both twins' own after a restart (no bug)

- **Found by:** an independent test of clients: 6 of 615,000 answers, over 400 targets that restart.
- **Showed as:** an `irate` of 152 where the twins alone gave 37 and 10, and an `increase` over a minute of 10,084 where they gave 8,758 and 385.
- **Why it is right:** all were of counters that start again at 5,000, which PromQL takes for 5,000 counted since the scrape before. The pair has a scrape nearer to the restart than either twin.
  In the first case one twin saw 278,424, and the other 5,020 after 33 s: one server with those two scrapes gives 152 too. In the second, the measured rise was 5,210 of a true 5,440, and
  the rest is PromQL's extrapolation.
- **Checked:** five seeds gave 33 such answers. Each `irate` equals that of one server with two of the twins' real scrapes. No `increase` is above that of one server with some of them,
  but for 0.04 in 11,511 from the scrapes' jitter. None showed for counters that start again at 0.
