package org.tallyway.cli.pay;

import java.io.IOException;
import java.util.Optional;

/** A file, read one row at a time. */
interface Rows<T> {
  /** The next row, or empty at the end. */
  Optional<Row<T>> next() throws IOException;
}
