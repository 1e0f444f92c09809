package org.shortfall.model;

import java.lang.reflect.RecordComponent;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Whoever shows an issued API token, and what its {@link Scope} allows. Each check gives null, or a refusal.
 *
 * @param expiresNs when the token stops working, or zero for never
 * @param feedOf an instrument's feed, or null if it is not defined
 */
public record Holder(String name, Scope scope, long expiresNs, Function<String, @Nullable String> feedOf) {
    /** For the cluster's own token, and its nodes. */
    public static final Holder UNBOUND = new Holder("", Scope.EVERYTHING, 0, _ -> null);

    public static final Grant.Refusal NOT_FIRM_WIDE = new Grant.Refusal(
            Grant.Cause.LACKS_ROLE, "the API token is limited to some accounts, and this needs a firm-wide one");

    private static final Grant.Refusal NOT_ADMIN =
            new Grant.Refusal(Grant.Cause.LACKS_ROLE, "the API token lacks the role admin");

    private static final String OPERATOR = "operator";

    public static Holder of(IssueToken token, Function<String, @Nullable String> feedOf) {
        boolean isBound = token.scope() != null && !token.roles().contains(Role.ADMIN);
        return new Holder(
                token.name(),
                isBound ? Objects.requireNonNull(token.scope()) : Scope.EVERYTHING,
                token.expiresNs(),
                feedOf);
    }

    /** If not, no trade needs to be looked at: a token that is limited to accounts is always bound to sources. */
    public boolean isBoundToSources() {
        return scope.limitsAccounts() || !scope.sources().contains("*");
    }

    public Grant.@Nullable Refusal refusalOf(List<? extends Input> inputs) {
        if (!isBoundToSources() && scope.namesEveryFeed()) {
            return null;
        }
        return inputs.stream()
                .map(this::refusalOf)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    private Grant.@Nullable Refusal refusalOf(Input input) {
        return switch (InputReach.of(input)) {
            case InputReach.OneAccount(String account, List<String> sources) ->
                scope.namesAccount(account)
                        ? sources.stream()
                                .map(this::unlessNamed)
                                .filter(Objects::nonNull)
                                .findFirst()
                                .orElse(null)
                        : lacks("account", account);
            case InputReach.WholeSource(String source) -> refusalOfSource(source);
            case InputReach.Price(String instrument) -> {
                String feed = feedOf.apply(instrument);
                yield scope.limitsAccounts() ? NOT_FIRM_WIDE : feed == null ? null : refusalOfFeed(feed);
            }
            case InputReach.Firm _ -> NOT_ADMIN;
        };
    }

    private Grant.@Nullable Refusal unlessNamed(String source) {
        return scope.namesSource(source) ? null : lacks("source", source);
    }

    /** For a whole source, such as a drop copy, whose reports may be for any account. */
    public Grant.@Nullable Refusal refusalOfSource(String source) {
        return scope.limitsAccounts() ? NOT_FIRM_WIDE : unlessNamed(source);
    }

    public Grant.@Nullable Refusal refusalOfTrade(String source, String account) {
        return scope.namesAccount(account) ? unlessNamed(source) : lacks("account", account);
    }

    public Grant.@Nullable Refusal refusalOfFeed(String feed) {
        return scope.namesFeed(feed) ? null : lacks("feed", feed);
    }

    /** The input with the token's name after that of its operator, if it has one. An operator's name is only the sender's word. */
    @SuppressWarnings("unchecked")
    public <T> T signed(T input) {
        RecordComponent[] components = name.isEmpty() ? null : input.getClass().getRecordComponents();
        if (components == null
                || Arrays.stream(components).noneMatch(each -> each.getName().equals(OPERATOR))) {
            return input;
        }
        try {
            @Nullable Object[] values = new Object[components.length];
            for (int i = 0; i < values.length; i++) {
                Object value = components[i].getAccessor().invoke(input);
                values[i] = components[i].getName().equals(OPERATOR) && value instanceof String operator
                        ? sign(operator)
                        : value;
            }
            Class<?>[] types =
                    Arrays.stream(components).map(RecordComponent::getType).toArray(Class<?>[]::new);
            return (T) input.getClass().getConstructor(types).newInstance(values);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("can't sign " + input, e);
        }
    }

    /** A blank name stays so, to be refused. One that is too long gives way to the token's. */
    public String sign(String operator) {
        String signed = operator + " (token " + name + ")";
        return operator.isBlank() || name.isEmpty()
                ? operator
                : Reason.storable(signed.substring(Math.max(0, signed.length() - Limits.MAX_NAME_LENGTH)));
    }

    private Grant.Refusal lacks(String kind, String what) {
        return new Grant.Refusal(
                Grant.Cause.LACKS_ROLE,
                "the API token does not name the %s %s: issue one with --%1$ss".formatted(kind, what));
    }
}
