package org.shortfall.model;

import java.text.Normalizer;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Pattern;

/** Finds a schedule's name that is another's but for case, width, separators or a closing stop. Its rows would reach no account. */
public final class ScheduleNames {
    /** Not a closing minus or a mark between digits, since A- is not A, and T1.5 is not T15. */
    private static final Pattern SEPARATORS = Pattern.compile("[-_. ]+(?=\\p{L})|(?<=\\p{L})[-_. ]+(?=\\d)|[_.,;: ]+$");

    private final Map<String, String> byPlainName = new HashMap<>();

    /** Version 6 may have stored two spellings. The least is kept, so that a refusal's words don't depend on their order. */
    public void add(String name) {
        byPlainName.merge(plain(name), name, (one, other) -> one.compareTo(other) <= 0 ? one : other);
    }

    /** Throws {@link InvalidInputException} if the name has been added in any spelling. */
    public void requireNew(String name) {
        String other = byPlainName.get(plain(name));
        if (other != null) {
            throw new InvalidInputException(
                    "schedule %s differs from %s only in spelling: spell them alike, or choose another name"
                            .formatted(name, other));
        }
    }

    private static String plain(String name) {
        return SEPARATORS
                .matcher(Normalizer.normalize(name, Normalizer.Form.NFKC))
                .replaceAll("")
                .toUpperCase(Locale.ROOT);
    }
}
