"""A whole season on real processes, from the broker to the result, and its judge."""
