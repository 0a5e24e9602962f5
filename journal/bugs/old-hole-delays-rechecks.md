# After a hole, an unreadable part took ten minutes to come back

- **Found by** a review of the code.
- **Cause.** A node lists its bucket for as long as some writes have vanished, since rows that turn up are read even after their loss is accepted. The pause between two looks grew to ten minutes, and a new fault had to wait it out.
- **Fix.** A new fault starts the pauses again.
- **Cost.** None. The listing every ten minutes stays until the day expires.
- **Test.** `TestAPartThatIsGoneForGoodDelaysTheReturnOfNoOther`.
