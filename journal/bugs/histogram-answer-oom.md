# Printing a graph of native histograms took a node to 3.5 times its memory

- **Found by:** an independent test of clients.
- **Showed as:** 887 MiB on a node with 256, for a day's heat map of 16 series.
- **Cause:** a graph is printed in runs of series, side by side, and those are held whole. They were sized by points, and a histogram's point is many kilobytes of text.
- **Fix:** an answer with a histogram, or with a series of more points than a graph has, is sent as it is printed. Labels count toward a run's size. The same query now peaks at 97 MiB.
- **Cost:** such an answer is printed on one core.
- **Test:** `TestAGraphOfHistogramsIsSentAsItIsPrinted`.
