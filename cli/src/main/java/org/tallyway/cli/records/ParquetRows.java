package org.tallyway.cli.records;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.conf.Configuration;
import org.apache.parquet.hadoop.ParquetWriter;
import org.apache.parquet.hadoop.api.WriteSupport;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.OutputFile;
import org.apache.parquet.io.PositionOutputStream;
import org.apache.parquet.io.api.Binary;
import org.apache.parquet.io.api.RecordConsumer;
import org.apache.parquet.schema.LogicalTypeAnnotation;
import org.apache.parquet.schema.MessageType;
import org.apache.parquet.schema.PrimitiveType.PrimitiveTypeName;
import org.apache.parquet.schema.Type;
import org.apache.parquet.schema.Types;
import org.tallyway.client.records.ExportColumn;
import org.tallyway.client.records.ExportRow;

/** Writes an export as Parquet. It holds one group of rows in memory. */
final class ParquetRows implements RowWriter {
  private static final long GROUP_BYTES = 64 << 20;

  private final ParquetWriter<ExportRow> writer;

  ParquetRows(OutputStream out) throws IOException {
    writer =
        new Builder(new Destination(out))
            .withCompressionCodec(CompressionCodecName.SNAPPY)
            .withRowGroupSize(GROUP_BYTES)
            .build();
  }

  @Override
  public void write(List<ExportRow> rows) throws IOException {
    for (ExportRow row : rows) {
      writer.write(row);
    }
  }

  @Override
  public void finish() throws IOException {
    writer.close();
  }

  private static final class Builder extends ParquetWriter.Builder<ExportRow, Builder> {
    Builder(OutputFile file) {
      super(file);
    }

    @Override
    protected Builder self() {
      return this;
    }

    @Override
    @SuppressWarnings("deprecation") // It is abstract all the same.
    protected WriteSupport<ExportRow> getWriteSupport(Configuration unused) {
      return new Columns();
    }
  }

  @SuppressWarnings("NullAway.Init") // The writer calls prepareForWrite first.
  private static final class Columns extends WriteSupport<ExportRow> {
    private RecordConsumer out;

    @Override
    @SuppressWarnings("deprecation") // It is abstract all the same.
    public WriteContext init(Configuration unused) {
      return new WriteContext(
          new MessageType("payouts", ExportColumn.ALL.stream().map(Columns::typeOf).toList()),
          Map.of());
    }

    @Override
    public void prepareForWrite(RecordConsumer consumer) {
      out = consumer;
    }

    @Override
    public void write(ExportRow row) {
      out.startMessage();
      for (int i = 0; i < ExportColumn.ALL.size(); i++) {
        ExportColumn column = ExportColumn.ALL.get(i);
        Object value = column.value().apply(row);
        if (value != null) {
          out.startField(column.name(), i);
          switch (column.type()) {
            case TEXT ->
                out.addBinary(Binary.fromConstantByteArray(((String) value).getBytes(UTF_8)));
            case NUMBER -> out.addLong((Long) value);
            case TIME -> out.addLong(((Instant) value).toEpochMilli());
          }
          out.endField(column.name(), i);
        }
      }
      out.endMessage();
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
                .as(
                    LogicalTypeAnnotation.timestampType(
                        true, LogicalTypeAnnotation.TimeUnit.MILLIS))
                .named(column.name());
      };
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
