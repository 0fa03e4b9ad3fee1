package org.tallyway.ceremony;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.tallyway.runtime.config.Role;

class JvmOptionsTest {
  private static final long MEMORY = 31L << 30;

  private final List<Role> onHost = new ArrayList<>(Collections.nCopies(34, Role.GATEWAY));

  @Test
  void gatewaysOnAHostOfTheirOwnGetAHeapAndACompilerForRealLoad() {
    assertThat(JvmOptions.sharingGateway(onHost, false, MEMORY))
        .contains("-Xmx700m")
        .doesNotContain("TieredStopAtLevel");
  }

  @Test
  void theyStaySmallWithoutTheMemoryOrBesideOtherRoles() {
    assertThat(JvmOptions.sharingGateway(onHost, false, MEMORY / 2)).contains("-Xmx64m");
    onHost.add(Role.LOG);
    assertThat(JvmOptions.sharingGateway(onHost, false, 4 * MEMORY)).contains("-Xmx64m");
  }
}
