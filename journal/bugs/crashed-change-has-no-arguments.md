# A crash left a change in the audit without its arguments

- **Found by** an independent test.
- **How it showed.** A retention was posted as a form, and the node was killed once it had changed. `stemma audit --tenant` listed nothing.
- **Cause.** The entry that goes to disk before the change had only the URL's parameters. The body's, and those that a handler finds, were added afterwards.
- **Fix.** The door reads a form before it announces the call, and an operator's entry is written again whenever its handler notes an argument. A tenant's load of rules still names its groups only afterwards.
- **Test.** `TestEveryChangeIsOnTheDiskWithItsArgumentsBeforeItIsMade` walks the routes.
