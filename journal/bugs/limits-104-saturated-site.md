# A saturated site gives partial answers instead of busy responses

**Found** by an independent tester of 0.4. If a healthy site's link carries 85% of the demand, 30% of all queries wait for 10 s and end partial, and none is refused.

**Open.** No fix was attempted. It needs admission by each site's backlog, and belongs with the work on how many bytes a region reads.
The overload of the service itself is outage-22, whose test `surge_on_shared_cores_does_not_delay_the_admitted_queries` is expected to fail.
