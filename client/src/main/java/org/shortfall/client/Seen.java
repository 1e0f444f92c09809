package org.shortfall.client;

import java.util.function.Function;
import org.shortfall.model.Token;

/** A value, and a token that covers both it and the token that it was read after. */
public record Seen<T>(T value, Token token) {
    public <U> Seen<U> map(Function<T, U> change) {
        return new Seen<>(change.apply(value), token);
    }
}
