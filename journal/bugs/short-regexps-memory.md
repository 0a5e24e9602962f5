# Many short regular expressions passed the memory budget

- **Found by:** a review of the code.
- **Showed as:** one selector with 16,000 matchers of `[a-p][a-p]` took a node of 256 MiB to 394.
- **Cause:** an expression was charged by its length. But each takes over a kilobyte, and Prometheus lists its values if there are at most 256. That one takes 20 kB.
- **Fix:** the node that is asked, and each replica, charge for both. The request gets a 422 at once.
- **Cost:** a string with a bracket or an escape is parsed once more.
- **A first fix** missed that each alternative has a list of its own. An independent test of fairness took a node to 500 MiB with one expression.
- **Tests:** `TestManyShortExpressionsAreCharged`, `TestTheValuesThatPatternsListAreCharged` and `TestTermsCoverTheMemoryOfAMatcher`.
