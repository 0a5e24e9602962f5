# Testing an upgrade from an archive

## The problem

Data stored by a release must open whole in every later one, and nothing checked that.

| Option | |
|---|---|
| Build the release from git in the test | It needs the history, the old modules and a minute of compiling. Not built. |
| Golden files for each format | They miss what joins the files: a seal's generation, a clean stop's digest, a disk's id. Not built. |
| An archive of a whole cluster | Chosen. 170 MiB, nearly all of it etcd's zeros, pack into 60 KiB. The test takes 7 s. |

## What would have made it rot, or pass for nothing

| Trap | Answer |
|---|---|
| Retention deletes the rows some months later | Rows of 2024, kept for 50 years. The horizon is then after 1970, so a real one is read too. |
| Certificates expire | Only `tokens.json` is kept, and the test makes a new authority. |
| A build that ignores old seals still converges, once all nodes are up | The first read is made with one node off, so the others must be proven by seal or by clean stop. |
| A build that cannot read control's records rebuilds them from the nodes | The generation, the retention and the throttle must be the old ones. |
| A build that takes old files for damage heals them from a peer or the log | No node may report damage. |
