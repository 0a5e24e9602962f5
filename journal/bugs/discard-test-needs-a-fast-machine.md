# The test of a connection that discards requests failed now and then on a busy machine

- **Found by** repeating the tests beside other load. It failed in 1 of 76 runs.
- **How it showed.** A call in `TestAConnectionThatDiscardsRequestsIsReplaced` ended with "use of closed network connection".
- **Cause.** The test cut the client's wait of one second to 20 ms. A new connection that stalled for twice that, while a newer one answered, was rightly taken to discard requests. A stall of 100 ms failed the test every time.
- **Fix.** That test and the two beside it run with the real wait, side by side, and the means to shorten it is gone. They assert what they did before.
- **Cost.** None to the product.
- **Test.** The same test, whose first connection now stalls for 100 ms.
