package org.tallyway.records;

import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.duckdb.DuckDBConnection;
import org.tallyway.client.records.LanePage;
import org.tallyway.client.records.LoggedDecision;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.decision.Decision;
import org.tallyway.runtime.store.KeyValue;
import org.tallyway.runtime.store.RocksKeyValue;

/** Gives one made-up lane to an engine, a tenth of a second's traffic at a time, and questions it. */
final class Engines {
  private static final long START_MS = 1_790_000_000_000L;

  private interface Engine extends AutoCloseable {
    void take(LanePage page) throws SQLException;

    int search(String worker) throws SQLException;

    long paid(long fromMs, long toMs) throws SQLException;
  }

  /** Takes rocksdb, duckdb or sqlite; an empty folder; and a number of payouts. */
  public static void main(String[] args) throws Exception {
    Path folder = Files.createDirectories(Path.of(args[1]));
    var lane = new MadeUpLane(0, 1, 100_000_000, START_MS, 1);
    // The last ones are of a day of 40 million.
    long count = Long.parseLong(args[2]);
    try (Engine engine = args[0].equals("rocksdb") ? kept(folder, lane) : sql(args[0], folder)) {
      long began = System.nanoTime();
      for (var at = new LanePage.Place(0, lane.payouts() - count, Hash.ZERO); at.events() < lane.payouts(); ) {
        LanePage page = lane.page(at, false);
        engine.take(page);
        at = page.end();
      }
      System.out.printf(
          "%s: %.0f a second, %.1f us of processor each%n",
          args[0],
          count * 1e9 / (System.nanoTime() - began),
          ProcessHandle.current().info().totalCpuDuration().get().toNanos() / 1e3 / count);
      var dice = new SplittableRandom(2);
      long[] took = new long[300];
      int found = 0;
      for (int i = 0; i < took.length; i++) {
        String worker = lane.payout(lane.payouts() - 1 - dice.nextLong(count)).decision().worker();
        began = System.nanoTime();
        found += engine.search(worker);
        took[i] = System.nanoTime() - began;
      }
      Arrays.sort(took);
      System.out.printf("  search p50 %.2f ms, p99 %.1f ms, found %d%n", took[150] / 1e6, took[297] / 1e6, found);
      began = System.nanoTime();
      long paid = engine.paid(START_MS + 1234, START_MS + 30 * MadeUpLane.DAY_MS - 4_321_123);
      System.out.printf("  totals %.0f ms, paid %d%n", (System.nanoTime() - began) / 1e6, paid);
    }
    try (var files = Files.walk(folder)) {
      System.out.printf("  %d bytes each%n", files.mapToLong(file -> file.toFile().length()).sum() / count);
    }
  }

  private static Engine kept(Path folder, MadeUpLane lane) {
    KeyValue store = RocksKeyValue.openCompressed(folder);
    var index = new LaneIndex(store, 0, lane);
    return new Engine() {
      public void take(LanePage page) {
        index.take(page);
      }

      public int search(String worker) {
        var found = index.find(Term.worker(worker), RowKey.firstAt(2 * START_MS), 0, 100);
        found.forEach(key -> index.outcomes().get(key.number()));
        return found.size();
      }

      public long paid(long fromMs, long toMs) {
        var sums = new Sums();
        index.addUp(fromMs, toMs, sums);
        return sums.lines().stream()
            .filter(line -> line.outcome().isCarriedOut())
            .mapToLong(line -> line.amountMinor().longValueExact())
            .sum();
      }

      public void close() {
        store.close();
      }
    };
  }

  /** Two tables that only grow. DuckDB finds a slot by its zone maps, and SQLite by an index. */
  private static Engine sql(String name, Path folder) throws SQLException {
    Connection db = DriverManager.getConnection("jdbc:" + name + ":" + folder.resolve("records.db"));
    var setup = db.createStatement();
    boolean duck = db instanceof DuckDBConnection;
    setup.execute(
        "create table decisions(slot " + (duck ? "bigint" : "integer primary key")
            + ", logged bigint, amount bigint, id text, worker text, kind text, currency text,"
            + " bank text, account text, reason text, payee text, caller text, batch text)");
    setup.execute("create table changes(slot bigint, changed bigint, outcome text)");
    for (String column : new String[] {"worker", "account"}) {
      setup.execute("create index by_%s on decisions(%1$s%s)".formatted(column, duck ? "" : ", logged"));
    }
    if (!duck) {
      setup.execute("create index by_slot on changes(slot)");
      for (String pragma : new String[] {"journal_mode=wal", "synchronous=off", "cache_size=-512000"}) {
        setup.execute("pragma " + pragma);
      }
    }
    setup.close();
    db.setAutoCommit(false);
    return new Engine() {
      public void take(LanePage page) throws SQLException {
        add("decisions", page.decisions().stream().map(Engines::cells).toArray(Object[][]::new));
        add(
            "changes",
            page.changes().stream()
                .map(it -> new Object[] {it.slot(), it.after().atMs(), it.after().outcome().code()})
                .toArray(Object[][]::new));
        db.commit();
      }

      private void add(String table, Object[][] rows) throws SQLException {
        if (db instanceof DuckDBConnection duckDb) {
          try (var appender = duckDb.createAppender("main", table)) {
            for (Object[] row : rows) {
              appender.beginRow();
              for (Object cell : row) {
                var _ = cell instanceof Long number ? appender.append((long) number) : appender.append((String) cell);
              }
              appender.endRow();
            }
          }
          return;
        }
        try (var insert = db.prepareStatement("insert into " + table + " values(?" + ",?".repeat(rows[0].length - 1) + ")")) {
          for (Object[] row : rows) {
            for (int i = 0; i < row.length; i++) {
              insert.setObject(i + 1, row[i]);
            }
            insert.addBatch();
          }
          insert.executeBatch();
        }
      }

      public int search(String worker) throws SQLException {
        try (var query = db.prepareStatement(
            "select * from (select * from decisions where worker = ? order by logged desc limit 100) left join changes using (slot)")) {
          query.setString(1, worker);
          int found = 0;
          for (var rows = query.executeQuery(); rows.next(); ) {
            found++;
          }
          return found;
        }
      }

      public long paid(long fromMs, long toMs) throws SQLException {
        try (var query = db.createStatement()) {
          var rows = query.executeQuery(
              "select sum(amount) from changes join decisions using (slot) where changed >= %d and changed < %d group by bank, currency, kind, outcome"
                  .formatted(fromMs, toMs));
          long paid = 0;
          while (rows.next()) {
            paid += rows.getLong(1);
          }
          return paid;
        }
      }

      public void close() throws SQLException {
        db.close();
      }
    };
  }

  private static Object[] cells(LoggedDecision logged) {
    Decision it = logged.decision();
    return new Object[] {
      logged.slot(), logged.loggedAtMs(), it.amountMinor(), it.id(), it.worker(), it.kind().code(), it.currency(),
      it.bank(), it.account(), it.reason(), it.payeeName(), logged.caller(), logged.batch()
    };
  }
}
