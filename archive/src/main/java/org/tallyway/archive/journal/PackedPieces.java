package org.tallyway.archive.journal;

import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.tallyway.archive.pack.PackedWindows;
import org.tallyway.archive.store.SegmentedFile;
import org.tallyway.objects.Catalog;
import org.tallyway.objects.LocalFolder;
import org.tallyway.objects.StoredObjects;
import org.tallyway.protocol.archive.JournalPiece;
import org.tallyway.protocol.crypto.Hash;
import org.tallyway.protocol.crypto.Sha256;
import org.tallyway.protocol.wire.Decoder;
import org.tallyway.protocol.wire.Encoder;
import org.tallyway.protocol.wire.InvalidException;
import org.tallyway.protocol.wire.Wire;
import org.tallyway.runtime.store.AppendFile;
import org.tallyway.runtime.store.Directory;
import org.tallyway.runtime.store.DiskDirectory;
import org.tallyway.runtime.store.ObjectId;
import org.tallyway.runtime.store.ObjectRead;

/**
 * The older part of a watch's copy of a journal, as immutable objects that each hold whole windows.
 * Watches that began at the same window make the same objects. Any thread that may wait for the
 * disk can use it.
 */
public final class PackedPieces implements Catalog, AutoCloseable {
  /** Where the objects go, and how many bytes of pieces end one. */
  public record Home(StoredObjects objects, int objectBytes) {
    public Home(StoredObjects objects) {
      this(objects, 8 << 20);
    }
  }

  /**
   * What the list says of one object.
   *
   * @param pieces how many of the copy's pieces are in it or before it
   * @param last the row of its last piece
   */
  record Listing(long pieces, PieceRow last, long size, Hash hash) {
    private static final long SPAN =
        SegmentedFile.span(2 * Long.BYTES + PieceRow.BYTES + Hash.BYTES);

    private static Listing parse(byte[] record) {
      var in = new Decoder(record);
      return new Listing(
          in.i64(), PieceRow.parse(in.raw(PieceRow.BYTES)), in.i64(), Hash.decode(in));
    }

    private byte[] toRecord() {
      return new Encoder().i64(pieces).raw(last.toRow()).i64(size).put(hash).toArray();
    }
  }

  private record Fetch(ObjectId object, CompletableFuture<ObjectRead<List<JournalPiece>>> pieces) {}

  private static final String LIST = PackedWindows.LIST;

  private final String folder;
  private final Home home;
  private final AppendFile list;
  private @Nullable Fetch latest;

  PackedPieces(int lane, Directory directory, Home home) {
    this.home = home;
    folder = "lane-" + lane + "/journal";
    list = directory.open(LIST);
    long end = end();
    while (end > 0 && list.soundSize((end - 1) * Listing.SPAN) < end * Listing.SPAN) {
      end--;
    }
    if (list.size() > end * Listing.SPAN) {
      list.truncate(end * Listing.SPAN);
    }
    home.objects().keep(folder, this);
  }

  /** The objects of a copy that is not open. It needs only the {@link PackedWindows#LIST}. */
  public static List<ObjectId> listedIn(int lane, Path directory) {
    var nowhere = new Home(StoredObjects.localOnly(LocalFolder.open(directory)));
    try (var pieces = new PackedPieces(lane, DiskDirectory.mendingHeaders(directory), nowhere)) {
      return pieces.all();
    }
  }

  int objectBytes() {
    return home.objectBytes();
  }

  @Override
  public long end() {
    return list.size() / Listing.SPAN;
  }

  @Override
  public Optional<ObjectId> at(long number) {
    Listing listing = listing(number);
    return Optional.of(new ObjectId(nameOf(listing.last()), listing.size(), listing.hash()));
  }

  Optional<Listing> newest() {
    return end() == 0 ? Optional.empty() : Optional.of(listing(end() - 1));
  }

  /** Durably adds the pieces that follow the packed ones. {@code last} is the last one's row. */
  Listing add(List<JournalPiece> pieces, PieceRow last) {
    Wire all = out -> out.list(pieces);
    ObjectId object = home.objects().add(nameOf(last), all.toBytes());
    var listing =
        new Listing(
            newest().map(Listing::pieces).orElse(0L) + pieces.size(),
            last,
            object.size(),
            object.hash());
    list.append(listing.toRecord());
    list.sync();
    return listing;
  }

  /**
   * The pieces of one object, from a packed name on. It is absent while the object is on its way
   * from a store, or cannot be had.
   */
  synchronized Optional<Stream<JournalPiece>> from(JournalPiece.Name first) {
    ObjectId object =
        at(PieceRow.firstFrom(first, end(), number -> listing(number).last())).orElseThrow();
    if (latest == null || (latest.pieces().isDone() && found(object).isEmpty())) {
      latest =
          new Fetch(
              object,
              home.objects()
                  .read(object, 0, Math.toIntExact(object.size()), bytes -> open(object, bytes)));
    }
    return found(object)
        .map(all -> all.stream().dropWhile(piece -> piece.name().compareTo(first) < 0));
  }

  /** A link would go on growing, and name objects that a backup lacks. */
  void copyListTo(Directory target) {
    try (AppendFile copy = target.open(LIST)) {
      LongStream.range(0, end()).forEach(number -> copy.append(listing(number).toRecord()));
      copy.sync();
    }
  }

  @Override
  public void close() {
    list.close();
  }

  private Optional<List<JournalPiece>> found(ObjectId object) {
    return latest != null
            && latest.object().equals(object)
            && latest.pieces().getNow(new ObjectRead.Missing<>())
                instanceof ObjectRead.Found<List<JournalPiece>>(var pieces)
        ? Optional.of(pieces)
        : Optional.empty();
  }

  private static List<JournalPiece> open(ObjectId object, byte[] bytes) {
    InvalidException.require(
        Sha256.of(bytes).equals(object.hash()), "an object has other bytes than were stored");
    return Decoder.parse(bytes, in -> in.list(bytes.length, JournalPiece::decode));
  }

  private Listing listing(long number) {
    return Listing.parse(list.read(number * Listing.SPAN));
  }

  private String nameOf(PieceRow last) {
    return folder + "/" + last.name().window();
  }
}
