package org.shortfall.provision;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509CertificateConverter;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.PEMParser;
import org.bouncycastle.openssl.jcajce.JcaPEMKeyConverter;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.IPAddress;
import org.shortfall.cluster.CertificateClaims;
import org.shortfall.cluster.ClusterFolder;
import org.shortfall.cluster.VoterConfig;
import org.shortfall.model.InvalidInputException;

/** One cluster's private authority. Keys are P-256, which browsers and curl accept too. */
final class CertificateAuthority {
    private static final String SIGNATURE = "SHA256withECDSA";
    private static final Duration OWN_LIFETIME = Duration.ofDays(3652);

    /** Apple's systems refuse a server's certificate that is valid for over 825 days, even under an authority that their user trusts. */
    private static final Duration VOTER_LIFETIME = Duration.ofDays(824);

    private static final Duration CLOCK_ALLOWANCE = Duration.ofDays(2);

    record Credentials(String certificatePem, String keyPem) {}

    private final SecureRandom random = new SecureRandom();
    private final X500Name name;
    private final KeyPair keys;
    private final Instant validFrom;

    CertificateAuthority(UUID clusterId) throws GeneralSecurityException {
        this(clusterId, newKeys(), Instant.now().minus(CLOCK_ALLOWANCE));
    }

    private CertificateAuthority(UUID clusterId, KeyPair keys, Instant validFrom) {
        this.validFrom = validFrom;
        name = new X500Name("CN=Shortfall cluster " + clusterId);
        this.keys = keys;
    }

    /** The authority that made the folder. What it signs now is trusted by holders of its old certificate, and back. */
    static CertificateAuthority of(ClusterFolder folder, Instant now) throws IOException, GeneralSecurityException {
        JcaPEMKeyConverter converter = new JcaPEMKeyConverter();
        X509CertificateHolder own = readPem(folder.caCertificate(), X509CertificateHolder.class);
        KeyPair keys = new KeyPair(
                converter.getPublicKey(own.getSubjectPublicKeyInfo()),
                converter.getPrivateKey(readPem(folder.caKey(), PrivateKeyInfo.class)));
        if (!belongTogether(keys)) {
            throw new InvalidInputException(folder.caKey() + " is not the key of " + folder.caCertificate());
        }
        return new CertificateAuthority(folder.config().id(), keys, nextDate(folder, now));
    }

    /**
     * Nodes know a replaced certificate by its date, so a new one is later than the folder's, whatever clock made those. One that is
     * not valid yet has been shown to nobody.
     */
    private static Instant nextDate(ClusterFolder folder, Instant now) throws IOException {
        List<Path> files = Stream.concat(
                        Stream.of(folder.caCertificate()),
                        folder.config().voters().stream().map(folder::certificate))
                .filter(Files::exists)
                .toList();
        Instant date = now.minus(CLOCK_ALLOWANCE);
        for (Path file : files) {
            Instant after = readPem(file, X509CertificateHolder.class)
                    .getNotBefore()
                    .toInstant()
                    .plusSeconds(1);
            date = after.isAfter(date) && after.isBefore(now) ? after : date;
        }
        return date;
    }

    Credentials own() throws GeneralSecurityException, IOException {
        return sign(
                keys,
                draft(name, keys, OWN_LIFETIME)
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign | KeyUsage.cRLSign)));
    }

    /** The replacements of a shard's machines that the folder's certificates record, by voter. The caller may change the map. */
    static Map<String, Instant> replacementsIn(ClusterFolder folder, int shard)
            throws IOException, GeneralSecurityException {
        Map<String, Instant> latest = new TreeMap<>();
        for (VoterConfig voter : folder.config().voters(shard)) {
            if (Files.exists(folder.certificate(voter))) {
                CertificateClaims.of(new JcaX509CertificateConverter()
                                .getCertificate(readPem(folder.certificate(voter), X509CertificateHolder.class)))
                        .replacements()
                        .forEach((name, at) -> latest.merge(name, at, BinaryOperator.maxBy(Instant::compareTo)));
            }
        }
        return latest;
    }

    /** @param replacements see {@link CertificateClaims} */
    Credentials issue(VoterConfig node, Map<String, Instant> replacements)
            throws GeneralSecurityException, IOException {
        KeyPair nodeKeys = newKeys();
        int hostType = IPAddress.isValid(node.host()) ? GeneralName.iPAddress : GeneralName.dNSName;
        GeneralName[] names = Stream.concat(
                        Stream.of(
                                new GeneralName(GeneralName.dNSName, ClusterFolder.certifiedName(node)),
                                new GeneralName(hostType, node.host())),
                        new CertificateClaims(CertificateClaims.VoterRole.of(node), replacements)
                                .uris().stream()
                                        .map(uri -> new GeneralName(GeneralName.uniformResourceIdentifier, uri)))
                .toArray(GeneralName[]::new);
        KeyPurposeId[] purposes = {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
        return sign(
                nodeKeys,
                draft(new X500Name("CN=" + node.name()), nodeKeys, VOTER_LIFETIME)
                        .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                        .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
                        .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                        .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names)));
    }

    private X509v3CertificateBuilder draft(X500Name subject, KeyPair subjectKeys, Duration lifetime)
            throws GeneralSecurityException, IOException {
        JcaX509ExtensionUtils ids = new JcaX509ExtensionUtils();
        return new JcaX509v3CertificateBuilder(
                        name,
                        new BigInteger(127, random),
                        Date.from(validFrom),
                        Date.from(validFrom.plus(lifetime)),
                        subject,
                        subjectKeys.getPublic())
                .addExtension(
                        Extension.subjectKeyIdentifier, false, ids.createSubjectKeyIdentifier(subjectKeys.getPublic()))
                .addExtension(
                        Extension.authorityKeyIdentifier, false, ids.createAuthorityKeyIdentifier(keys.getPublic()));
    }

    private Credentials sign(KeyPair subjectKeys, X509v3CertificateBuilder draft)
            throws GeneralSecurityException, IOException {
        try {
            return new Credentials(
                    pem(draft.build(new JcaContentSignerBuilder(SIGNATURE).build(keys.getPrivate()))),
                    pem(new JcaPKCS8Generator(subjectKeys.getPrivate(), null)));
        } catch (OperatorCreationException e) {
            throw new GeneralSecurityException(e);
        }
    }

    private static KeyPair newKeys() throws GeneralSecurityException {
        KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
        generator.initialize(new ECGenParameterSpec("secp256r1"));
        return generator.generateKeyPair();
    }

    private static boolean belongTogether(KeyPair keys) throws GeneralSecurityException {
        Signature signature = Signature.getInstance(SIGNATURE);
        signature.initSign(keys.getPrivate());
        byte[] signed = signature.sign();
        signature.initVerify(keys.getPublic());
        return signature.verify(signed);
    }

    private static <T> T readPem(Path file, Class<T> type) throws IOException {
        try (PEMParser parser = new PEMParser(Files.newBufferedReader(file))) {
            Object found = parser.readObject();
            if (!type.isInstance(found)) {
                throw new InvalidInputException(file + " does not hold what `shortfall init` wrote there");
            }
            return type.cast(found);
        }
    }

    private static String pem(Object value) throws IOException {
        StringWriter text = new StringWriter();
        try (JcaPEMWriter writer = new JcaPEMWriter(text)) {
            writer.writeObject(value);
        }
        return text.toString();
    }
}
