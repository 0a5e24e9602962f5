# A native histogram's metadata was listed under another name

- **Found by** an independent test of clients.
- **How it shows.** `retry_count` was listed as `retry`.
- **Cause.** The suffix was cut by the type alone.
- **Fix.** A series with native histograms keeps its name.
- **Cost.** None.
- **Test.** `TestANativeHistogramsMetadataHasItsWholeName`.
