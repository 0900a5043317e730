# Two overload tests ran without failure detection

K41. Found by a model reading the history of the tests. **Partly open.**

`test_no_body_is_sent_while_the_window_is_full` runs with failure detection again, and passed 3 of 3 runs at load
averages of 100 to 240 on 32 cores.

`test_burst_on_slow_links_is_spread_out_and_commits` is back as it was: 50 banks, 1 MB/s, and at most 75 uploads.
The test that had replaced it stays. In 9 runs at those load averages, the round always committed, after 50, 50, 78,
50, 50, 50, 55, 51 and 52 uploads. The logs of the last six show lost etcd leaders, timeouts and a replica that
counted as slow, each of which makes banks repeat an upload. The three replicas, their links and the banks share
one event loop there, so the runs do not separate the full link from the starved CPU. No fix was tried, and the test
is expected to fail now and then.
