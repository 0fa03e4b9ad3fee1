package org.tallyway.testkit;

import com.google.common.jimfs.Configuration;
import com.google.common.jimfs.Jimfs;
import java.nio.file.Path;

/** Folders for plain files, each on a file system of its own in memory. */
public final class MemoryFolders {
  private MemoryFolders() {}

  public static Path create() {
    return Jimfs.newFileSystem(Configuration.unix()).getPath("/work");
  }
}
