package org.shortfall.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import org.shortfall.model.Validator;

/** A text where it stands among other bytes. Whoever is given it copies it, so one object can serve for every row. */
public interface Utf8 {
    byte[] bytes();

    int from();

    int length();

    static Utf8 of(String text) {
        @SuppressWarnings("ArrayRecordComponent")
        record Whole(byte[] bytes, int from, int length) implements Utf8 {}
        byte[] bytes = Validator.unicode("a text", text).getBytes(UTF_8);
        return new Whole(bytes, 0, bytes.length);
    }
}
