package org.tallyway.runtime.config;

import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.tallyway.protocol.amendment.Enacted;
import org.tallyway.protocol.genesis.Genesis;

/**
 * {@link Trust} as JSON holds it. A file without the last two fields is one that every release
 * reads.
 */
record TrustFile(
    int version,
    String fingerprint,
    Genesis genesis,
    List<Party> parties,
    List<Node> nodes,
    List<KnownBank> banks,
    @Nullable String keyCertificate,
    @Nullable List<Enacted> amendments,
    @Nullable Map<String, Long> certificatesFrom) {}
