# One budget for callers' memory

Each connection had its own limits, and a port takes 4,096 connections, so the sum had none. `CallerMemory` counts all that the client
port's connections hold against an eighth of the heap.

| When it is full | Why not |
|---|---|
| Refuse whoever asks next | The greedy caller keeps its memory, and fills are refused |
| Close the largest connection | Many small connections of one token push out the one honest loader |
| Stop reading | Names and unread replies are never given back by waiting. It is used only for calls in flight, from half of the budget |
| **Close the largest connection of the token that holds most** | Chosen. A client connects again and resends, which is always safe |

Calls in flight outlive their connection, so they stay counted, or a caller could pile them up by connecting again. After 15 s a closed
connection is forgotten whatever it holds, so that a reply which never comes can't use up the budget for good.
