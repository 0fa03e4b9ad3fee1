package org.tallyway.cli.worker;

import com.fasterxml.jackson.core.JsonProcessingException;
import java.io.CharConversionException;
import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import org.tallyway.cli.shell.Exit;
import org.tallyway.cli.shell.Failure;
import org.tallyway.cli.shell.InputFile;
import org.tallyway.client.saved.SavedItems;

/** A file of saved items: receipts, proofs, statements or convictions. */
public final class Input extends InputFile {
  public Input(String name) throws IOException {
    super(name);
  }

  /** Visits every item. A file with none, or one that stops being JSON, ends the command. */
  public void forEach(SavedItems.Visitor visitor) throws IOException {
    var items = new AtomicLong();
    try {
      SavedItems.forEach(
          path(),
          (item, line) -> {
            items.incrementAndGet();
            visitor.visit(item, line);
          });
    } catch (JsonProcessingException malformed) {
      String where =
          malformed.getLocation() == null ? "" : " at line " + malformed.getLocation().getLineNr();
      throw new Failure(
          Exit.USAGE,
          name() + " is not valid JSON" + where + ", or repeats a field",
          "Give the file as Tallyway wrote it.");
    } catch (CharConversionException notText) {
      throw new Failure(Exit.USAGE, name() + " is not text", "Give the file as Tallyway wrote it.");
    }
    if (items.get() == 0) {
      throw new Failure(Exit.USAGE, name() + " holds no items", "Check that it is the right file.");
    }
  }
}
