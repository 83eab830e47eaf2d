# The cost of a read

## One write for a whole copy

On the [full fleet](../benchmarks/fleet-breakdown.md#the-fourth-table), 93% of the fetches were copies, and a node spent 35% of its time on sending them in writes of 2 ms. An [earlier trial](read-cpu-fleet.md#in-the-lab) of one write
gained nothing, because slivers then waited for the copy. They now ignore its backlog, and overtake it in the kernel. With 200 KB on links of 160 Mbit/s, a read takes 1.98 ms of CPU time instead of 2.51 and 2.56, at a p99 of 20 to 22 ms instead of 23 to 24.
