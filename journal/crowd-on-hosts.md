# 100,000 sessions on several hosts

## The question

On one machine of 32 cores, 40,000 sessions take 11 to 12 cores of servers and 8 of generators, and 60,000 overloaded it ([crowd load](crowd-load.md)).
So one machine cannot show whether three origin replicas and twenty edges carry 100,000 sessions, on how many cores, and what a power loss or a partition at a goal does to them.

The smallest set that fits keeps the 8 cores per 10,000 sessions that worked on one machine: nine hosts of 8 cores, each with one sector's two edges and its generators.
The tenth sector takes the faults, so its edges have a host of 4 cores each, and its generators share one of 8 with the cameras. Each replica has a host of 4 cores. That is 15 hosts and 100 cores, for two runs.
