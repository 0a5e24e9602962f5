# A query waited half a minute for two hung disks

- **Found by** a trial on real processes.
- **How it showed.** Reads of a part hung on two members. A query then took 30 to 34 s, although the third had the rows. Its answer was whole.
- **Cause.** A query polls only two members, and a stalled read was sent again only to members that had been polled.
- **Fix.** Once every known source has stalled for 2 s, the others are polled, and read if they have the rows.
- **Test.** `TestTheThirdMemberIsReadIfTheReadsOfTwoHang`.
