package org.tallyway.cli.worker;

import java.io.IOException;
import java.nio.file.Path;
import org.tallyway.client.statement.StatementFile;
import org.tallyway.client.statement.StatementSink;
import org.tallyway.client.statement.Verdict;
import org.tallyway.client.statement.Witnesses;
import org.tallyway.runtime.config.Trust;

/**
 * One passbook's statement in a file, which may hold those of a whole link.
 *
 * @param place among the file's statements, from 0
 * @param line on which it begins
 */
record SavedStatement(Path file, int place, long line) {
  Verdict verify(Trust trust, StatementSink sink) throws IOException {
    return StatementFile.verifyPart(file, place, trust.charter(), Witnesses.keysIn(trust), sink);
  }
}
