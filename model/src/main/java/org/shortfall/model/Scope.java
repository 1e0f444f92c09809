package org.shortfall.model;

import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The sources, feeds and accounts that an API token may touch. A name that ends in {@code *} stands for all that start so.
 *
 * @param accounts null for a firm-wide token
 */
public record Scope(
        List<String> sources,
        List<String> feeds,
        @Added(since = Version.V6) @Nullable List<String> accounts) {
    public static final Scope UNNAMED = new Scope(List.of(), List.of());

    /** What a token from before there were scopes may do. */
    public static final Scope EVERYTHING = new Scope(List.of("*"), List.of("*"));

    private static final int MOST_NAMES = 100;

    public Scope {
        sources = sources.stream().map(name -> Limits.name("source", name)).toList();
        feeds = feeds.stream().map(name -> Limits.name("feed", name)).toList();
        Limits.whole("the number of a token's sources and feeds", sources.size() + feeds.size(), 0, MOST_NAMES);
        if (accounts != null) {
            Limits.whole("the number of a token's accounts", accounts.size(), 1, MOST_NAMES);
            accounts = accounts.contains("*")
                    ? null
                    : accounts.stream()
                            .map(name -> Limits.name("account", name))
                            .toList();
        }
    }

    public Scope(List<String> sources, List<String> feeds) {
        this(sources, feeds, null);
    }

    /** For a token that only reads. */
    public static Scope ofAccounts(String... accounts) {
        return new Scope(List.of(), List.of(), List.of(accounts));
    }

    /** Checks the scope of a new token. Nothing is open to it that its issuer has not named. */
    public void requireSuits(Set<Role> roles) {
        if (roles.contains(Role.ADMIN)) {
            if (!equals(UNNAMED)) {
                throw new InvalidInputException(
                        "the role admin may touch every source and feed, and every account, so its token can't name any");
            }
        } else if (roles.contains(Role.FILLS) && sources.isEmpty()) {
            throw unnamed(Role.FILLS, "sources");
        } else if (roles.contains(Role.PRICES) && feeds.isEmpty()) {
            throw unnamed(Role.PRICES, "feeds");
        } else if (!roles.contains(Role.FILLS) && !sources.isEmpty() && !sources.contains("*")) {
            throw ignored(Role.FILLS, "sources");
        } else if (!roles.contains(Role.PRICES) && !feeds.isEmpty() && !namesEveryFeed()) {
            throw ignored(Role.PRICES, "feeds");
        } else if (limitsAccounts() && roles.contains(Role.PRICES)) {
            throw new InvalidInputException(
                    "a price changes every account, so a token with the role prices can't name accounts");
        } else if (limitsAccounts() && roles.contains(Role.FILLS) && sources.contains("*")) {
            throw new InvalidInputException(
                    "a token that names its accounts must name its own sources too, or it could use up other senders' sequence numbers");
        }
    }

    /** Leaves out the names that limit none of these roles, which release 0.5.0 accepted. */
    public Scope inEffectFor(Set<Role> roles) {
        return new Scope(
                roles.contains(Role.FILLS) ? sources : List.of(),
                roles.contains(Role.PRICES) ? feeds : List.of(),
                accounts);
    }

    private static InvalidInputException ignored(Role role, String what) {
        return new InvalidInputException(
                "%2$s limit only the role %1$s, which this token lacks: leave out --%2$s, or the field '%2$s'. To limit what it reads, give --accounts"
                        .formatted(role.label(), what));
    }

    private static InvalidInputException unnamed(Role role, String what) {
        return new InvalidInputException(
                "a token with the role %s must name its %s: give --%2$s, or the field '%2$s'. The name '*' stands for all"
                        .formatted(role.label(), what));
    }

    public boolean limitsAccounts() {
        return accounts != null;
    }

    public boolean namesAccount(String account) {
        return accounts == null || matches(accounts, account);
    }

    /** The answers of the accounts that it names. */
    public List<Answer> filter(List<Answer> answers) {
        return accounts == null
                ? answers
                : answers.stream()
                        .filter(answer -> namesAccount(answer.account()))
                        .toList();
    }

    /**
     * What it may be told of the reasons of a whole shard's accounts. One for being incomplete can quote another client's trade, and is
     * left out. One for being stale may apply to its own accounts too, so it stays, but names no instrument that somebody holds.
     */
    public List<Reason> shareOf(List<Reason> ofShard) {
        return accounts == null
                ? ofShard
                : ofShard.stream()
                        .filter(reason -> reason.flag() == Reason.Flag.STALE)
                        .map(reason -> reason.instrument().isEmpty() ? reason : Reason.of(reason.cause()))
                        .distinct()
                        .toList();
    }

    boolean namesSource(String source) {
        return matches(sources, source);
    }

    /** Those of its names and prefixes that stand for the source. */
    public Stream<String> patternsOf(String source) {
        return sources.stream().filter(pattern -> matches(List.of(pattern), source));
    }

    public boolean namesEveryFeed() {
        return feeds.contains("*");
    }

    public boolean namesFeed(String feed) {
        return matches(feeds, feed);
    }

    private static boolean matches(List<String> patterns, String name) {
        for (String pattern : patterns) {
            if (pattern.endsWith("*")
                    ? name.regionMatches(0, pattern, 0, pattern.length() - 1)
                    : name.equals(pattern)) {
                return true;
            }
        }
        return false;
    }
}
