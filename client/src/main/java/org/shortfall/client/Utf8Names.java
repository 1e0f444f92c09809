package org.shortfall.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;
import org.shortfall.model.InvalidInputException;
import org.shortfall.model.Limits;
import org.shortfall.model.Validator;
import org.shortfall.protocol.Texts;

/** Holds names that come as bytes to the rules for any other. Only an unusual one is made into a string for that. */
final class Utf8Names {
    private Utf8Names() {}

    static void check(String what, Utf8 name) {
        if (name.length() > Limits.MAX_NAME_LENGTH
                || !Validator.isPlainName(name.bytes(), name.from(), name.length())) {
            Validator.name(what, Limits.name(what, decode(what, name)));
        }
    }

    static String decode(String what, Utf8 name) {
        String text = new String(name.bytes(), name.from(), name.length(), UTF_8);
        byte[] again = text.getBytes(UTF_8);
        if (!Arrays.equals(again, 0, again.length, name.bytes(), name.from(), name.from() + name.length())) {
            throw new InvalidInputException(what + " is not valid UTF-8");
        }
        return text;
    }

    static void add(Texts column, Utf8 name) {
        column.add(name.bytes(), name.from(), name.length());
    }
}
