"""One coordinator replica: rounds, storage, aggregation, membership and the API."""
