package org.shortfall.storage.identities;

import java.util.Arrays;
import java.util.HexFormat;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Which segments of a log a {@link Run} indexes. The digest is of theirs. */
record RunName(long log, int from, int to, long digest) {
    private static final Pattern NAME = Pattern.compile("lookup-(-?\\d{1,18})-(\\d{1,9})-(\\d{1,9})-([0-9a-f]{16})");

    static RunName of(long log, int from, long[] digests) {
        return new RunName(
                log, from, from + digests.length, Arrays.stream(digests).reduce(log, Hashing::mix));
    }

    static Optional<RunName> parse(String name) {
        Matcher parts = NAME.matcher(name);
        return parts.matches()
                ? Optional.of(new RunName(
                        Long.parseLong(parts.group(1)),
                        Integer.parseInt(parts.group(2)),
                        Integer.parseInt(parts.group(3)),
                        HexFormat.fromHexDigitsToLong(parts.group(4))))
                : Optional.empty();
    }

    @Override
    public String toString() {
        return "lookup-" + log + "-" + from + "-" + to + "-" + HexFormat.of().toHexDigits(digest);
    }
}
