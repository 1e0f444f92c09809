package org.shortfall.cluster;

import java.security.cert.CertificateParsingException;
import java.security.cert.X509Certificate;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.shortfall.model.InvalidInputException;

/**
 * What the cluster's authority states in a voter's certificate besides its name. Each claim is a URI among the subject's alternative
 * names, where other TLS software ignores it.
 *
 * @param role null in a certificate that release 0.6.0 or an earlier one issued
 * @param replacements when the machine of each voter of the holder's shard was last replaced, by the voter's name. The holder's own
 *     entry identifies its machine, and the others tell it which of its peers' machines to refuse
 */
public record CertificateClaims(@Nullable VoterRole role, Map<String, Instant> replacements) {
    private static final String ROLE = "urn:shortfall:role:";
    private static final String REPLACED = "urn:shortfall:replaced:";

    public enum VoterRole {
        NODE,
        WITNESS;

        public static VoterRole of(VoterConfig voter) {
            return voter instanceof NodeConfig ? NODE : WITNESS;
        }
    }

    public CertificateClaims {
        replacements = Map.copyOf(replacements);
    }

    public static CertificateClaims of(X509Certificate certificate) {
        try {
            Collection<List<?>> names = Objects.requireNonNullElse(certificate.getSubjectAlternativeNames(), List.of());
            VoterRole role = null;
            Map<String, Instant> replacements = new TreeMap<>();
            for (List<?> name : names) {
                String uri = String.valueOf(name.get(1));
                if (uri.startsWith(ROLE)) {
                    role = VoterRole.valueOf(uri.substring(ROLE.length()).toUpperCase(Locale.ROOT));
                } else if (uri.startsWith(REPLACED)) {
                    String[] voterAndTime = uri.substring(REPLACED.length()).split(":", 2);
                    replacements.put(voterAndTime[0], Instant.parse(voterAndTime[1]));
                }
            }
            return new CertificateClaims(role, replacements);
        } catch (CertificateParsingException | IllegalArgumentException | DateTimeException e) {
            throw new InvalidInputException(
                    "the certificate of " + certificate.getSubjectX500Principal() + " can't be read: " + e);
        }
    }

    /** {@link Instant#MIN} for a voter that still runs on its first machine. */
    public Instant replacedAt(String voter) {
        return replacements.getOrDefault(voter, Instant.MIN);
    }

    public List<String> uris() {
        return Stream.concat(
                        Stream.ofNullable(role).map(each -> ROLE + each.name().toLowerCase(Locale.ROOT)),
                        replacements.entrySet().stream()
                                .map(each -> REPLACED + each.getKey() + ":" + each.getValue())
                                .sorted())
                .toList();
    }
}
