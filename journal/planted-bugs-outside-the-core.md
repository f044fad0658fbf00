# Planted bugs in the clients, the gateway and the fleet's commands

The search plays the core, so nothing showed whether the tests of the programs around it can fail. `crates/search/planted/outside` now has ten bugs: three in the Rust client, four in the gateway, and three in the fleet's commands. Each names the test that must catch it.

    crates/search/plant-bugs 1 '^(clients|gateway|fleet):'

Nine were caught at once, and their tests passed with no bug on. The tenth was not: a client that forgets a correction's date between two tries. The tests of resending start a new `submit` for each try, and that takes its date from the notes on disk. `test_one_submit_keeps_its_date_while_it_tries_again` now pauses one process across a new season, and catches it.

The Python client has no planted bug yet.
