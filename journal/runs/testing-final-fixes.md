# Independent testing of the last fixes
