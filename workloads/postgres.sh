#!/usr/bin/env bash
# Measures single transfers, balances and statements on PostgreSQL with two synchronous standbys, with
# the data of the example request_costs: 200,000 accounts and 3 million transfers. A commit waits for
# two of the three disks, as in Bursa. Needs PostgreSQL's programs on PATH, and a user other than root.
#
# usage: postgres.sh [SECONDS [CLIENT_COUNT...]]
set -euo pipefail
seconds=${1:-10}
client_counts=${*:2}
directory=$(mktemp -d)
cd "$directory"
export PGHOST=127.0.0.1 PGPORT=${PGPORT:-5440} PGDATABASE=postgres

clean_up() {
    for server in standby_1 standby_2 primary; do pg_ctl stop --silent --mode immediate -D "$server" || true; done
    rm -rf "$directory"
}
trap clean_up EXIT

start_server() {
    pg_ctl start --silent -D "$1" --log "$1.log" --options "-p $2 -k $directory -c cluster_name=$1"
}

initdb --auth trust -D primary >/dev/null
printf '%s\n' 'shared_buffers = 4GB' 'max_wal_size = 16GB' 'max_connections = 600' >>primary/postgresql.conf
start_server primary "$PGPORT"
psql --quiet --set ON_ERROR_STOP=1 <<'SQL'
CREATE TABLE accounts AS SELECT id, 100000000000 AS balance FROM generate_series(0, 199999) id;
CREATE TABLE transfers AS
    SELECT gen_random_uuid() AS id, position::bigint, floor(random() * 200000)::int AS payer,
        floor(random() * 200000)::int AS payee, 1 AS amount, 100000000000 AS payer_balance,
        100000000000 AS payee_balance
    FROM generate_series(1, 3000000) position;
CREATE SEQUENCE positions START 3000001;
ALTER TABLE accounts ADD PRIMARY KEY (id), ADD CHECK (balance >= 0);
ALTER TABLE transfers ADD PRIMARY KEY (id);
CREATE INDEX ON transfers (payer, position);
CREATE INDEX ON transfers (payee, position);
CREATE FUNCTION pay(payer int, payee int, amount int) RETURNS void LANGUAGE plpgsql AS $$
DECLARE
    payer_balance bigint;
    payee_balance bigint;
BEGIN
    -- Locking in the order of ids prevents deadlocks.
    PERFORM FROM accounts WHERE id IN (payer, payee) ORDER BY id FOR UPDATE;
    UPDATE accounts SET balance = balance - amount WHERE id = payer RETURNING balance INTO payer_balance;
    UPDATE accounts SET balance = balance + amount WHERE id = payee RETURNING balance INTO payee_balance;
    INSERT INTO transfers
        VALUES (gen_random_uuid(), nextval('positions'), payer, payee, amount, payer_balance, payee_balance);
END $$;
VACUUM ANALYZE;
SQL
port=$PGPORT
for standby in standby_1 standby_2; do
    pg_basebackup --write-recovery-conf --checkpoint fast -D "$standby"
    start_server "$standby" $((++port))
done
psql --quiet --set ON_ERROR_STOP=1 -c "ALTER SYSTEM SET synchronous_standby_names = 'ANY 1 (standby_1, standby_2)'" \
    -c 'SELECT pg_reload_conf()' >/dev/null

write_script() { printf '%s\n' '\set account random(0, 199999)' '\set payee random(0, 199999)' "$2" >"$1.sql"; }
write_script transfer 'SELECT pay(:account, :payee, 1)'
write_script balance 'SELECT balance FROM accounts WHERE id = :account'
write_script statement '(SELECT * FROM transfers WHERE payer = :account ORDER BY position DESC LIMIT 20)
    UNION ALL (SELECT * FROM transfers WHERE payee = :account ORDER BY position DESC LIMIT 20)
    ORDER BY position DESC LIMIT 20'

for kind in transfer balance statement; do
    for client_count in ${client_counts:-64 256}; do
        pgbench --no-vacuum --protocol prepared --file "$kind.sql" --time "$seconds" \
            --client "$client_count" --jobs "$(nproc)" 2>&1 |
            sed -n "s/^tps = \([0-9]*\).*/$kind, $client_count clients: \1 per second/p"
    done
done
psql --tuples-only --no-align -c "SELECT application_name || ': ' || sync_state FROM pg_stat_replication"
