# Reading a site's responses without hyper's client

## Problem

Reads were 36% of the workers' CPU on `full`. In a profile, the system calls were 22% of a read, and hyper and `http` about 19%: two channels, three timers,
a buffer that is reallocated, and a copy of every body. [read-cost.md](read-cost.md) had kept hyper when evaluation was the larger part.

## Options

| Option | Against |
| --- | --- |
| Keep hyper, and share one timer | The channels and the copy stay. |
| Parse only the usual response, and give others to hyper | hyper cannot take over a connection in the middle of a response. |
| **Write the GET, parse the head with `httparse`, and frame the body here** | About 250 lines of HTTP to maintain |

A body of the expected length arrives in the buffer that the caller gets. Chunks, bodies that end with the connection, and errors are copied.
A table of 31 responses is read in parts of 1 to 4,096 bytes. A proxy's CONNECT still uses hyper.

## Result

For uniform region counts with equal reads, the workers took 18.0 ms a query instead of 19.7. Two further pairs on a starved machine gave 10 and 13% less for
each read. All ran without link-time optimization, which inflates hyper's share.

## What it exposed

`request_that_meets_a_closed_connection_keeps_its_permit` failed. Its request now crossed the close, as the test intends. hyper's channel had probably
given the runtime a turn in which to notice the close first. A read that withholds its reader's last permit now waits for the
[check that can free it](graceful-reload.md), where it used to fail at once.
