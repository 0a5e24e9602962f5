# An erasure was confirmed while a torn record had the label

- **Found by** reading the code, when [a like bug](refused-write-stays-in-the-log.md) was fixed.
- **How it showed.** `clean_tombstones` could answer 204 while a record that a crash had torn, or a shipment that had broken off, had the label.
- **Cause.** The search read only the writes that count, and passed over an unread segment unless the index listed the tenant.
- **Fix.** A segment with bytes past its last write counts for every deletion of series, even on a node that never had the tenant. The node then drops its log. For a whole tenant it counts only on a node that has had the tenant, or a torn tail would raise a warning for every tenant that was ever deleted.
- **Test.** `TestAShipmentThatBrokeOffIsFoundInTheLog`.
- **Cost.** A deletion soon after a crash can cost that node its kept log.
