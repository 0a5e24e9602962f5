# A rebuild among 400 nodes

## The questions

0.7.1 rebuilt a lost disk at [51 to 60 times one disk's speed](fleet-on-many-machines.md#two-sizes-and-uneven-disks), and two fifths of the zone idled. [The planner](using-the-whole-zone.md) now promises more, but only by its model.
One machine holds 60 nodes, whose sets never run short of partners. That leaves these open:

1. What is the speed when a zone has 136 nodes, and the dead node stays dead?
2. Do all of them receive, and do the sources keep up?

The smallest cluster that answers them has 408 nodes, eight to each of 51 machines of four cores.
