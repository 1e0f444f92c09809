# Partitions by account, or by risk family

## The problem

Accounts are dealt to five threads, so every mark visits all five, and each repeats the work that belongs to the family and not to
its holders: fetching its lists, and under version 2 working out its strategies' figures. Margin adds up across families. So the
families could be dealt out instead, with each thread keeping a partial total for every account. An earlier trial, of epochs alone
under version 1, had that 35 to 65% cheaper. It had not measured fills, answers, reads or the sweep.

## The prototype

[`PartitionBench`](prototypes/PartitionBench.java), which was among the harness's tests at `807cd548`, runs both designs on real `Book`s with the benchmark's untidy book and traffic, and counts
each thread's CPU time. `-DbyFamily=true` is the design that was not built. There every answer and read values the account in all five
threads, and each epoch copies and sums five totals for every account. Families are dealt by their cost, with knowledge of the
traffic that a node would not have. Waking a thread is free in both, which also favours families: a read needs five, not one.

Milliseconds of CPU for each epoch, as the range of three alternated runs on a quiet 32-core AMD EPYC machine, at 400,000 fills a second:

| Book; epoch | Design | Marks | Fills and answers | Reads and sweep | All | Busiest thread |
|---|---|---|---|---|---|---|
| Scale 1; 10 ms | Account | 47-51 | 11 | 0.8 | 59-63 | **12-14** |
| | Family | 35-39 | 11-12 | 2.2 | 49-53 | 22-24 |
| Scale 1; 50 ms | Account | 81-96 | 47-62 | 1.6-2.0 | 130-160 | **29-36** |
| | Family | 53-71 | 52-70 | 3.4-4.4 | 108-145 | 44-56 |
| A crash; 50 ms | Account | 421-467 | 58-61 | 3.0-3.2 | 484-532 | 102-110 |
| | Family | 256-359 | 58-75 | 3.3-3.9 | 318-438 | 85-116 |
| One shard of scale 10; 50 ms | Account | 193-239 | 44-55 | 1.6-1.9 | 239-296 | 54-61 |
| | Family | 117-132 | 53-55 | 3.6-3.8 | 173-191 | **38-44** |

Under version 1's charges and the tidy book, at 10 ms, it was 25-29 ms by account and 22-26 by family, with the busiest threads alike.

## The choice

Accounts stay. Families do 10 to 35% less work in all, but an epoch ends when its slowest thread does, and at scale 1 that thread is
half as slow again or more. Dealing the families by cost did not even the threads out, which points to a few families, such as the
group of the large indexes, that are each more than a fifth of the work. A family can't be divided. By account the worst case is the
largest account, which is a thirtieth of the positions.

Families would also cost what the prototype leaves out. A read now passes later fills in its one thread, and would need all five at one
tag. Snapshots, splits, statements and doubts would each have to join five parts of an account.

Families win on the wide book, by about 30%, and there it is the difference between holding a 50 ms round and not.

## Wrong guesses

- I expected the sums for answers to be what sank families. They cost under 10 ms in a round of 50.
- I put the first, lopsided result down to dealing families by their numbers. Dealing them by cost left it lopsided.

## Not tried

Working a family's figures out once, on any thread, for all five to read, while holders stay dealt by account. The difference in the
column for marks, 25 to 45%, bounds what that could save.
