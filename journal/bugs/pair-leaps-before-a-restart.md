# The difference between twins that count apart passed for an increase

- **Found by:** an independent test of clients. It was never released.
- **Showed as:** a `rate` of 14,042 where each server's own counter had 10, just before both restarted. Also an `increase` of 24,687 for twins at 858,460 and 882,932 that each rose by 9.
- **Cause:** both are near 0 after a restart, which was taken as proof that they had agreed before it. And a difference of up to 1/32 passed for a burst even where the twins were seen to differ.
- **Fix:** rows beyond a reset prove no agreement, and a burst is assumed only if the twins cannot be compared at all.
- **Cost:** None.
- **Test:** `TestTheDifferenceBetweenTwinsThatCountApartIsNoIncrease`.
