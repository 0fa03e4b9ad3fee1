package org.tallyway.cli.local;

import static java.util.Objects.requireNonNullElse;

import org.jspecify.annotations.Nullable;
import org.tallyway.sandbox.cluster.Shape;
import picocli.CommandLine.Option;

/** The options that size a sandbox deployment. */
public final class ShapeOptions {
  @Option(
      names = "--port",
      order = 1,
      paramLabel = "BASE",
      description = "Uses ports BASE to BASE+999. Default: 7000")
  private @Nullable Integer port;

  @Option(names = "--gateways", order = 2, paramLabel = "N", description = "Up to 500. Default: 3")
  private @Nullable Integer gateways;

  @Option(
      names = "--replicas",
      order = 3,
      paramLabel = "N",
      description = "Of each lane and each shard. Default: 3")
  private @Nullable Integer replicas;

  @Option(
      names = "--lanes",
      order = 4,
      paramLabel = "N",
      description = "Groups that the log is split into. Default: 1")
  private @Nullable Integer lanes;

  @Option(
      names = "--shards",
      order = 5,
      paramLabel = "N",
      description = "Groups that the ledger is split into. Default: 1")
  private @Nullable Integer shards;

  @Option(
      names = "--banks",
      order = 6,
      paramLabel = "N",
      description = "Sandbox banks, from bank-0 on. Default: 14")
  private @Nullable Integer banks;

  @Option(
      names = "--watches",
      order = 7,
      paramLabel = "N",
      description = "All are pinned. Across sites, give each site one. Default: 2")
  private @Nullable Integer watches;

  @Option(
      names = "--watch-processes",
      order = 7,
      paramLabel = "N",
      description = "Processes of each watch, which share the lanes. Default: 1")
  private @Nullable Integer watchProcesses;

  /** The given values, and for any not given, that of {@code base}. */
  public Shape over(Shape base) {
    return new Shape(
        requireNonNullElse(port, base.port()),
        requireNonNullElse(gateways, base.gateways()),
        requireNonNullElse(replicas, base.replicas()),
        requireNonNullElse(lanes, base.lanes()),
        requireNonNullElse(shards, base.shards()),
        requireNonNullElse(banks, base.banks()),
        requireNonNullElse(watches, base.watches()),
        requireNonNullElse(watchProcesses, base.watchProcesses()));
  }
}
