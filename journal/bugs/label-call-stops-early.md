# A call for label names or values could leave one out after a label file was lost

- **Found by** a review of the code, before any release had deltas.
- **How it showed.** Two parts on different keys shared a delta, and one of them had lost its own. A label that only the other part had in the time range was missing from the answer.
- **Cause.** The call reads a few series for each word, then more, and then all. It stopped when a round left nothing to read. But the shared file's few series could all lie in the part that had already been read whole.
- **Fix.** It stops only when no file names any series.
- **Test.** `TestALabelIsFoundThoughItsFirstWitnessesLieInAPartThatIsReadWhole`.
