# Refused writes kept a member from the rows that were saved

- **Found by:** the simulator, in seed 7042 of `TestReturnSeeds`, at 0766ce2f.
- **Showed as:** a member that had been rolled back still lacked a saved row after ten minutes, in which it had fetched over 5,000 blocks. Another member was away, and clients kept writing.
- **Cause:** that member cannot commit until the absent one is back, so the shard refused every write. Each left its rows on the coordinator, and a member fetches whatever a partner holds.
  About 36 such rows came each second. The seed's cycles moved one block each, or 12 a second, and each was planned afresh, so some old rows never had their turn.
  With the default cycle of 4 GiB, refused rows would have to come faster than a repair can copy.
- **Fix:** while a forgetful member waits for an absent holder, it first fetches the writes that it knows of, which include all that were saved. With that change alone, the seed passes on its own commit.
- **Cost:** none is known. The refused writes are still fetched afterwards.
- **Test:** `TestAMemberThatWaitsForProofFetchesSavedRowsBeforeRefusedOnes`.
