# Status counted copies on one machine as three

Fixed before 0.8.0, which brought `--machine`.

- **Found by** an independent test of control, by reading how copies are counted.
- **How it showed.** Six nodes in one zone were given `--machine`, two to each. While control moved the rows apart, status said `three_copies` and `converged`, beside a warning that two members shared a machine. Shelves had no warning. The manual promises that any two machines may then be lost.
- **Cause.** A copy counted by its node and its zone. With three zones that implies three machines, and every simulated cluster had three zones.
- **Fix.** A census also names how many machines each row should be on, which is three if the cluster has them. Status gives the reason.
- **Test.** `TestCopiesOnOneMachineAreNotThree`, with the simulator's new setting `Zones`. Eighty seeds each with one zone and with five also passed, the former with an audit by machine.
