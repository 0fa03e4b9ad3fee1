package org.tallyway.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import blue.strategic.parquet.ParquetReader;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.hadoop.CodecFactory;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.tallyway.client.records.ExportColumn;
import org.tallyway.client.records.ExportRow;

/**
 * Writes an export as Parquet, with its columns side by side. It holds one group of rows in memory.
 */
final class ParquetRows implements RowWriter {
  private static final long GROUP_BYTES = 64 << 20;
  private static final ParquetProperties SETTINGS = ParquetProperties.builder().build();

  /** A group ends only after a whole lot, so the bytes do not depend on the sizes of pages. */
  private static final int ROWS_IN_LOT = 4096;

  private final List<Column> columns = ExportColumn.ALL.stream().map(Column::new).toList();
  private final ParquetFileWriter file;
  private final List<ExportRow> lot = new ArrayList<>();
  private long rowsInGroup;

  ParquetRows(OutputStream out) throws IOException {
    file =
        new ParquetFileWriter(
            new Destination(out),
            schemaOf(ExportColumn.ALL),
            ParquetFileWriter.Mode.CREATE,
            GROUP_BYTES,
            0,
            null,
            SETTINGS);
    file.start();
  }

  @Override
  public void write(List<ExportRow> rows) throws IOException {
    for (ExportRow row : rows) {
      lot.add(row);
      if (lot.size() == ROWS_IN_LOT) {
        writeLot();
      }
    }
  }

  private void writeLot() throws IOException {
    rowsInGroup += lot.size();
    if (columns.parallelStream().mapToLong(column -> column.write(lot)).sum() >= GROUP_BYTES) {
      endGroup();
    }
    lot.clear();
  }

  @Override
  public void finish() throws IOException {
    writeLot();
    if (rowsInGroup > 0) {
      endGroup();
    }
    file.end(Map.of());
  }

  static boolean hasSchema(Path file, List<ExportColumn> columns) {
    try {
      return ParquetReader.readMetadata(file.toFile())
          .getFileMetaData()
          .getSchema()
          .equals(schemaOf(columns));
    } catch (IOException | RuntimeException unreadable) {
      // The library throws a bare RuntimeException for a file of another kind.
      return false;
    }
  }

  private void endGroup() throws IOException {
    file.startBlock(rowsInGroup);
    for (Column column : columns) {
      column.moveTo(file);
    }
    file.endBlock();
    rowsInGroup = 0;
  }

  private static MessageType schemaOf(List<ExportColumn> columns) {
    return new MessageType("payouts", columns.stream().map(ParquetRows::typeOf).toList());
  }

  private static Type typeOf(ExportColumn column) {
    return switch (column.type()) {
      case TEXT ->
          Types.optional(PrimitiveTypeName.BINARY)
              .as(LogicalTypeAnnotation.stringType())
              .named(column.name());
      case NUMBER -> Types.optional(PrimitiveTypeName.INT64).named(column.name());
      case TIME ->
          Types.optional(PrimitiveTypeName.INT64)
              .as(LogicalTypeAnnotation.timestampType(true, LogicalTypeAnnotation.TimeUnit.MILLIS))
              .named(column.name());
    };
  }

  /** One column's part of the group that is being written. */
  private static final class Column {
    private final ExportColumn column;
    private final MessageType schema;
    private final CompressionCodecFactory.BytesInputCompressor compressor =
        new CodecFactory(new Configuration(), SETTINGS.getPageSizeThreshold())
            .getCompressor(CompressionCodecName.SNAPPY);
    private ColumnChunkPageWriteStore pages;
    private ColumnWriteStore values;

    Column(ExportColumn column) {
      this.column = column;
      schema = schemaOf(List.of(column));
      begin();
    }

    /** Gives the bytes that it then holds. */
    long write(List<ExportRow> rows) {
      ColumnWriter out = values.getColumnWriter(schema.getColumns().getFirst());
      for (ExportRow row : rows) {
        // The two numbers say that the value is in no list, and whether it is present.
        switch (column.value().apply(row)) {
          case null -> out.writeNull(0, 0);
          case Long number -> out.write(number.longValue(), 0, 1);
          case Instant time -> out.write(time.toEpochMilli(), 0, 1);
          case Object text ->
              out.write(Binary.fromConstantByteArray(text.toString().getBytes(UTF_8)), 0, 1);
        }
        values.endRecord();
      }
      return values.getBufferedSize();
    }

    void moveTo(ParquetFileWriter file) throws IOException {
      values.flush();
      pages.flushToFileWriter(file);
      begin();
    }

    private void begin() {
      pages =
          new ColumnChunkPageWriteStore(
              compressor, schema, SETTINGS.getAllocator(), SETTINGS.getColumnIndexTruncateLength());
      values = SETTINGS.newColumnWriteStore(schema, pages);
    }
  }

  /** A stream in the form that the writer takes. */
  private static final class Destination extends PositionOutputStream implements OutputFile {
    private final OutputStream out;
    private long position;

    Destination(OutputStream out) {
      this.out = new BufferedOutputStream(out);
    }

    @Override
    public long getPos() {
      return position;
    }

    @Override
    public void write(int oneByte) throws IOException {
      out.write(oneByte);
      position++;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) throws IOException {
      out.write(bytes, offset, length);
      position += length;
    }

    @Override
    public void close() throws IOException {
      out.flush();
    }

    @Override
    public PositionOutputStream create(long blockSizeHint) {
      return this;
    }

    @Override
    public PositionOutputStream createOrOverwrite(long blockSizeHint) {
      return this;
    }

    @Override
    public boolean supportsBlockSize() {
      return false;
    }

    @Override
    public long defaultBlockSize() {
      return 0;
    }
  }
}
