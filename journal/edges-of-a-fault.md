# The edges of a fault

## The problem

In every run on many machines, all four kinds of request had a p99 of 2.0 to 2.2 s in the first second of a zone's cut. [The guess](the-target.md#what-is-left-the-largest-first) was that nodes waited that long for a lost peer.
A zone's restart by the runbook failed 1.8% of the largest tenant's writes, and no kind had a p99 under 1.6 s.

## The two seconds were the sender's own

**The guess was wrong.** In the simulator, a zone's cut added 3 ms to the slowest write on a survivor, since writes are relayed and coordinated in their router's zone.
The load gives up on a connection after 2 s and tries the next URL. It left out the requests that *failed* on a lost node, but counted these, which succeed.

To show that, one of three healthy nodes lost only its port for clients, so that the store had no fault at all. These are single runs on a shared machine.

| The worst p99, in ms | The largest tenant's writes | Others' | Its queries | Others' |
|---|---|---|---|---|
| Before | 2,004 | 2,005 | 2,004 | 2,004 |
| With those requests counted apart | 61, and 88 in a noisy calm | 65, and 105 | 8.0 | 6.5 |

**That changes the measure, and no client's wait.** A request that is sent to a lost machine waits for its own sender, or for the load balancer, and the manual now says so.

## Where nodes did wait

`TestNoRequestWaitsLongForNodesThatHaveJustGone` has nine nodes, on which a commit takes 40 ms and an answer to a query 5. The slowest calm write takes 120 ms, and the slowest query 12.
These are the slowest requests, in simulated ms, of three seeds.

| Lost | Request | Before | After |
|---|---|---|---|
| One node | A large tenant's write | 670; 1,311; 1,785 | 428; 428; 426 |
| A zone | A write | 121 to 123 | The same |
| A zone | The count of a tenant's series or rows, which a write with limits waits for | 1,002; 1,108; 1,751 | 385; 297; 404 |
| The node that counts them | The same | Not measured | 635; 672; 697 |
| Either | The look at the limits that confirms a refusal, or a relabelling | 1 to 1,002 | 1 to 31 |
| Either | A query | 12 to 119 | The same |

A write was hedged after six times the usual, if the budget allowed. Otherwise its node was pinged then, and had as long again to answer. So the slower the fleet, the longer a lost node went unnoticed.
Now the endpoint pings a node once a call has taken twice the usual time. The node has gone if others go on replying for 100 ms while it does not, and every caller then knows.

| Option | |
|---|---|
| Hedge sooner, or without a budget | Not built. A limping fleet would do its work twice. A node that answers a ping is still left only within the budget. |
| Judge a ping by time alone | Not built. A router that stalls would find all its peers gone at once. |
| Leave a counter after the same 100 ms | Not built. The next must first read the tenant's series, which costs more than a stall. It is left after 500 ms, or with its zone. |
| End a write that one replica has refused once the other has gone | Not built. Its rounds would run out in a second, where today the silent one may still answer within three. |
| Ask a third member sooner in a poll | Not built. It would save a query about a third of its 119 ms, and cost each long scan a call. |

A shard whose seat is moving has only two members that count. If one of those is lost just then, its requests still wait for control to abandon the move.

## A zone's restart

`bench fleet restart` took a node's clients away before it stopped, and gave them back once it was ready. No runbook does that, so `zone-restart` leaves it to health checks.

```sh
stemma bench fleet zone-restart --nodes 6 --node-cores 1 --node-flag=--memory-bytes=4GiB --series 4000000 --live 250000 --queries 350 \
  --sticky --before 2 --calm 12s --hold 15s --days 0 --verify 0.0005
```

| Seen | Cause | Change |
|---|---|---|
| For four seconds, every kind had a p99 of 500 to 870 ms, at an unchanged median | A node passed `/-/serving` as soon as it had registered, and its clients shared its cores with the replay. Its peers knew better. | That probe waits until the node is warm, for at most a minute, unless its partners are cold too. |
| A write failed with a broken pipe | The server closed idle connections as a client began to use one. | The probes fail first, and the node serves until requests stop coming. It then closes its port, and each connection with an answer. |
| In the simulator, writes that a stopping node had begun were made again | It halted at once. | It says that it is cold, and waits until its peers have gone elsewhere. That needs no new message. |

[An earlier round](warming-up.md#what-was-not-built) found that clients lose nothing on a cold node. That was one node with cores to spare.
A load balancer without health checks, such as the shipped nginx, still sends requests to a cold node.
