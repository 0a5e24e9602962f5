# Short outages of S3 kept restarting the scrub that a damaged start owes

- **Found by** a review of the code, and then shown in the simulator.
- **How it showed.** S3 was away for 8 s in each 20, and the node was not ready in ten minutes.
- **Cause.** Each attempt read all parts from the first. After three failures it was also given up if the bucket then answered, however much was still unread.
- **Fix.** An attempt leaves out the files that earlier ones have read (`store.ScrubPass`). Only three attempts in a row that get no further give it up.
- **Cost.** A map of the parts for as long as a scrub runs. A restart still begins it again, and so does a single file that cannot be read between two outages.
- **Test.** `TestTheScrubThatADamagedStartOwesGetsThroughRepeatedOutages`.
