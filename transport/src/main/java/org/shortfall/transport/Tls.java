package org.shortfall.transport;

import io.netty.channel.Channel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import java.io.File;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.time.Instant;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;
import org.shortfall.cluster.CertificateClaims;
import org.shortfall.cluster.ClusterConfig;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.FixDial;
import org.shortfall.cluster.NodeConfig;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.model.InvalidInputException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One end's TLS, which trusts only the cluster's own authority. In a cluster without TLS it does nothing. */
public final class Tls {
    private static final Logger LOG = LoggerFactory.getLogger(Tls.class);
    private static final String TLS_13 = "TLSv1.3";

    /** Checking a certificate takes milliseconds, which the loop can't spare. */
    private static final Executor HANDSHAKES = Thread::startVirtualThread;

    private static final Tls NONE = new Tls(null, Instant.MIN);

    static {
        // Otherwise the JDK's TLS 1.2 lets a client with no password order any number of handshakes on one connection.
        // The JDK has only this switch, which it reads at the process's first handshake as a server.
        System.setProperty("jdk.tls.rejectClientInitiatedRenegotiation", "true");
    }

    private final @Nullable SslContext context;

    /** When the certificates in this host's folder were made, which is when its authority's was. */
    private final Instant renewed;

    private Tls(@Nullable SslContext context, Instant renewed) {
        this.context = context;
        this.renewed = renewed;
    }

    /** Loads the TLS libraries, which takes about half a second. A node calls this on a spare thread as it starts. */
    public static void preload() {
        var _ = SslContext.defaultServerProvider();
    }

    /** For the HTTP and FIX gateways of a cluster that uses TLS. It also admits TLS 1.2, for older clients. */
    public static SslContext forGateway(ClusterFolder folder, VoterConfig node) {
        return build(server(folder, node).protocols(TLS_13, "TLSv1.2"));
    }

    /** For a FIX session that the cluster dials, whose counterparty has an authority of its own. */
    public static SSLContext forFixDial(ClusterFolder folder, FixDial dial) {
        SslContextBuilder builder = SslContextBuilder.forClient();
        try {
            if (dial.caFile() != null) {
                builder.trustManager(folder.path().resolve(dial.caFile()).toFile());
            }
            if (dial.certificateFile() != null && dial.keyFile() != null) {
                builder.keyManager(
                        folder.path().resolve(dial.certificateFile()).toFile(),
                        folder.path().resolve(dial.keyFile()).toFile());
            }
        } catch (IllegalArgumentException e) {
            throw new InvalidInputException("the certificates for " + dial.host() + " are unusable: " + e.getMessage());
        }
        return ofTheJdk(builder);
    }

    /** For the JDK's HTTP client, to call a cluster that uses TLS. */
    public static SSLContext forHttpClient(ClusterFolder folder) {
        return ofTheJdk(client(folder));
    }

    /** When the first of the node's certificate and its authority's expires. Without TLS that is {@link Instant#MAX}. */
    public static Instant expiry(ClusterFolder folder, VoterConfig node) {
        if (!folder.config().tls()) {
            return Instant.MAX;
        }
        return Collections.min(List.of(
                certificate(folder.certificate(node)).getNotAfter().toInstant(),
                certificate(folder.caCertificate()).getNotAfter().toInstant()));
    }

    /** The replacements of its shard's machines that a voter's own certificate states. */
    static Map<String, Instant> replacementsKnownTo(ClusterFolder folder, VoterConfig voter) {
        return folder.config().tls()
                ? CertificateClaims.of(certificate(folder.certificate(voter))).replacements()
                : Map.of();
    }

    private static SSLContext ofTheJdk(SslContextBuilder builder) {
        return ((JdkSslContext) build(builder.sslProvider(SslProvider.JDK))).context();
    }

    static Tls forClientPort(ClusterFolder folder, VoterConfig node) {
        return askingForCertificate(folder, node, ClientAuth.OPTIONAL);
    }

    static Tls forPeerPort(ClusterFolder folder, VoterConfig node) {
        return askingForCertificate(folder, node, ClientAuth.REQUIRE);
    }

    private static Tls askingForCertificate(ClusterFolder folder, VoterConfig node, ClientAuth auth) {
        return folder.config().tls()
                ? of(
                        folder,
                        server(folder, node)
                                .trustManager(file(folder.caCertificate()))
                                .clientAuth(auth))
                : NONE;
    }

    static Tls forClient(ClusterFolder folder) {
        return folder.config().tls() ? of(folder, client(folder)) : NONE;
    }

    static Tls forDialingPeer(ClusterFolder folder, VoterConfig node) {
        return folder.config().tls()
                ? of(folder, client(folder).keyManager(key(folder, node), certificates(folder, node)))
                : NONE;
    }

    /** Empty unless the folder has a key of that node's which would pass a handshake. Most calls need none, so a bad one must not stop them. */
    static Optional<Tls> forProvingHost(ClusterFolder folder, NodeConfig node) {
        if (!Files.isReadable(folder.privateKey(node))) {
            return Optional.empty();
        }
        try {
            X509Certificate certificate = certificate(folder.certificate(node));
            certificate.checkValidity();
            requirePair(key(folder, node), certificate);
            return Optional.of(forDialingPeer(folder, node));
        } catch (InvalidInputException | GeneralSecurityException e) {
            LOG.warn("The key of {} can't prove that calls are from its host: {}", node.name(), e.getMessage());
            return Optional.empty();
        }
    }

    private static void requirePair(PrivateKey key, X509Certificate certificate) throws GeneralSecurityException {
        Signature signature = Signature.getInstance("SHA256withECDSA");
        signature.initSign(key);
        byte[] signed = signature.sign();
        signature.initVerify(certificate.getPublicKey());
        if (!signature.verify(signed)) {
            throw new SignatureException("it does not belong to the certificate beside it");
        }
    }

    void secureAccepted(Channel channel) {
        if (context != null) {
            channel.pipeline().addLast(context.newHandler(channel.alloc(), HANDSHAKES));
        }
    }

    void secureDialed(Channel channel, VoterConfig expected) {
        if (context != null) {
            channel.pipeline()
                    .addLast(
                            context.newHandler(channel.alloc(), ClusterFolder.certifiedName(expected), -1, HANDSHAKES));
        }
    }

    /** Whether the other end's certificate was issued to the node that it claims to be, and has been neither renewed nor replaced. */
    boolean vouchesFor(Channel channel, VoterConfig claimed, PeerCertificates seen) {
        return context == null
                || certificateOf(channel)
                        .filter(shown -> isOf(claimed, shown))
                        .filter(shown -> seen.admitsMachine(claimed.name(), CertificateClaims.of(shown), channel))
                        .filter(shown ->
                                seen.admits(claimed.name(), shown.getNotBefore().toInstant(), renewed))
                        .isPresent();
    }

    /**
     * A witness has a certificate too, for voting. That gives it no rights as a client. Every other is a node's, though a new
     * shard's node calls its parent before it is in that one's list.
     */
    Connection.Credential credentialOf(Channel channel, ClusterConfig config) {
        return credentialIf(channel, shown -> !isOfWitness(shown, config));
    }

    /** A certificate from release 0.6.0 or earlier states no role, so it is judged by the list of voters, or else by its name. */
    static boolean isOfWitness(X509Certificate shown, ClusterConfig config) {
        CertificateClaims.VoterRole role = CertificateClaims.of(shown).role();
        if (role != null) {
            return role == CertificateClaims.VoterRole.WITNESS;
        }
        return config.witnesses().stream().anyMatch(witness -> isOf(witness, shown))
                || (config.nodes().stream().noneMatch(node -> isOf(node, shown))
                        && shown.getSubjectX500Principal().getName().matches(".*\\d-w\\d+"));
    }

    private Connection.Credential credentialIf(Channel channel, Predicate<X509Certificate> counts) {
        return certificateOf(channel)
                .filter(counts)
                .map(shown -> shown.getNotBefore().toInstant().isBefore(renewed)
                        ? Connection.Credential.REPLACED
                        : Connection.Credential.PRESENT)
                .orElse(Connection.Credential.NONE);
    }

    /** See {@link Connection#isFromThisHost}. */
    boolean isFromHostOf(NodeConfig node, Channel channel) {
        return context == null || credentialIf(channel, shown -> isOf(node, shown)) == Connection.Credential.PRESENT;
    }

    private static boolean isOf(VoterConfig voter, X509Certificate shown) {
        return shown.getSubjectX500Principal().getName().equals("CN=" + voter.name());
    }

    private static Optional<X509Certificate> certificateOf(Channel channel) {
        SslHandler tls = channel.pipeline().get(SslHandler.class);
        if (tls == null) {
            return Optional.empty();
        }
        try {
            return Optional.of((X509Certificate) tls.engine().getSession().getPeerCertificates()[0]);
        } catch (SSLPeerUnverifiedException e) {
            return Optional.empty();
        }
    }

    private static SslContextBuilder server(ClusterFolder folder, VoterConfig node) {
        return SslContextBuilder.forServer(key(folder, node), certificates(folder, node));
    }

    /** Netty would read the file with Bouncy Castle, whose signed jars take a starting node half a second to load. */
    private static PrivateKey key(ClusterFolder folder, VoterConfig node) {
        try {
            String pem = Files.readString(file(folder.privateKey(node)).toPath());
            byte[] encoded = Base64.getMimeDecoder().decode(pem.replaceAll("-----.*-----", ""));
            return KeyFactory.getInstance("EC").generatePrivate(new PKCS8EncodedKeySpec(encoded));
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new InvalidInputException(folder.privateKey(node) + " holds no key that this cluster issued: " + e);
        }
    }

    private static List<X509Certificate> certificates(ClusterFolder folder, VoterConfig node) {
        return List.of(certificate(folder.certificate(node)));
    }

    static X509Certificate certificate(Path path) {
        try (InputStream pem = new FileInputStream(file(path))) {
            return (X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem);
        } catch (IOException | GeneralSecurityException e) {
            throw new InvalidInputException(path + " holds no certificate: " + e);
        }
    }

    private static SslContextBuilder client(ClusterFolder folder) {
        return SslContextBuilder.forClient()
                .trustManager(file(folder.caCertificate()))
                .endpointIdentificationAlgorithm("HTTPS");
    }

    private static Tls of(ClusterFolder folder, SslContextBuilder builder) {
        return new Tls(
                build(builder.protocols(TLS_13)),
                certificate(folder.caCertificate()).getNotBefore().toInstant());
    }

    private static SslContext build(SslContextBuilder builder) {
        try {
            return builder.build();
        } catch (SSLException e) {
            throw new InvalidInputException("the cluster's certificates are unusable: " + Sockets.describe(e));
        }
    }

    private static File file(Path path) {
        if (!Files.isReadable(path)) {
            throw new InvalidInputException("the cluster uses TLS, but " + path + " is missing or unreadable");
        }
        return path.toFile();
    }
}
