# Two races in the tests

Found by a model running the suite of release 0.4 under load.

**`test_restored_bit_is_detected_in_the_removal_of_a_member`** wrote a removal into etcd, and expected the key to stay. Every running member completes a recorded removal, which
empties the key: after 8 s it was empty, at version 3. The test was wrong, and now turns that background step off. Its assertions are unchanged.

**`find_free_ports`** returned ephemeral ports, which any outgoing connection could take before the server bound them. Each pytest worker now has its own ports below those of local clusters.
