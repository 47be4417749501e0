-- The WAL timelines on which an agent may have granted a page lease. See LeaseGrantor.
CREATE TABLE kiloshard.page_leases (timeline bigint PRIMARY KEY);
