# Before the finish of an upgrade, a failed purge beat an undo

- **Found by** an independent test of upgrades.
- **How it showed.** A `delete --now` reached one node and failed. Control was put back, confirmed an undo, and restarted. When the node returned, the tenant was purged.
- **Cause.** Tables of cluster version 6 have no history, so the higher version won unless control's present tenure had made the rule.
- **Fix.** Each table's holder follows a tenure, whose past says where two tables part. If both have changed a rule since, control's confirmed one prevails over an era that it has left.
  Otherwise the rule keeps the rows and is unconfirmed, and `tenants confirm` works before the finish. A node also takes from its peers only as unconfirmed what would reverse a rule of control's.
  And peers name the eras that their control has left, so the node with the failed command refuses what it would hide until it reaches control.
- **Cost.** Before the finish, a node that is cut off from control answers 503 for rows that were hidden meanwhile, if their tenant already had a rule. Replies between nodes then carry up to 130 bytes more, once any tenant has a rule. No format changes: release 0.6.0 ignores the claim, and so keeps the rows.
- **Second fix.** That node still showed a tenant that was deleted meanwhile, since peers send no rules to a node whose version is higher. Once it hears that control has left its era, it takes every tenant's deletion for unconfirmed.
  So it answers 503 for all tenants until it reaches control. That takes an unfinished upgrade, a control that was put back to before the node's last rule, and a cut between the two.
- **Tests.** The stories of `forks_v6_test.go`.
