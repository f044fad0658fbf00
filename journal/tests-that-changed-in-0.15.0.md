# Tests that changed in 0.15.0

A test may change only if it was wrong or its feature has gone, and what replaces it must be as strict.

| Test | What changed | Why it is as strict |
|---|---|---|
