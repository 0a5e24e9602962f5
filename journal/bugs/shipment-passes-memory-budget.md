# A node that was shipped large writes took twice its memory budget

- **Found by** an independent test of 0.8.0 on real processes.
- **How it showed.** A node with a budget of 256 MiB was shipped writes of 15 MB, and had 538 to 577 MiB resident.
- **Cause.** A shipment's calls were bounded in number, and a parcel has at least one whole write. No budget was charged.
- **Fix.** Before its first call, a shipment waits for the memory of all the parcels that it will have at once, and has fewer if they are large. The same heal peaks at 196 MiB. A source serves two large parcels at a time, as it does large blocks.
- **An option that lost.** With a charge for each parcel, those that have been read ahead could take the room that an earlier one waits for.
- **Cost.** A shipment of very large writes waits a round trip for each.
- **Test.** `TestLargeParcelsAreAskedForOneByOne`.
