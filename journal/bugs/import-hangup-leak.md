# An interrupted import never ended

- **Found by:** an independent test of the write paths.
- **Showed as:** memory held until a restart, and then 503s for the tenant's imports.
- **Cause:** the wait for a turn took a hang-up for overload, and watched a context that the server ends only after a body's end.
- **Fix:** every wait of an import, and its parsing, looks at the socket.
- **Cost:** None.
- **Test:** `TestAWaitingImportEndsWhenItsSenderHangsUp`.

On overloaded cores the script still finds memory held after its minute. Dumps of two such nodes showed imports that were parsing and saving, and none that waited.
The likely cause is that a hang-up travels behind the bytes that were sent before it, so a node works through those first.
