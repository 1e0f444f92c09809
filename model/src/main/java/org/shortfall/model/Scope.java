package org.shortfall.model;

import java.util.List;
import java.util.Set;

/**
 * The sources and the feeds that an API token may touch. A name that ends in {@code *} stands for all that start so.
 */
public record Scope(List<String> sources, List<String> feeds) {
    public static final Scope UNNAMED = new Scope(List.of(), List.of());

    /** What a token from before there were scopes may do. */
    public static final Scope EVERYTHING = new Scope(List.of("*"), List.of("*"));

    private static final int MOST_NAMES = 100;

    public Scope {
        sources = sources.stream().map(name -> Limits.name("source", name)).toList();
        feeds = feeds.stream().map(name -> Limits.name("feed", name)).toList();
        Limits.whole("the number of a token's sources and feeds", sources.size() + feeds.size(), 0, MOST_NAMES);
    }

    /** Checks the scope of a new token. Nothing is open to it that its issuer has not named. */
    public void requireSuits(Set<Role> roles) {
        if (roles.contains(Role.ADMIN)) {
            if (!equals(UNNAMED)) {
                throw new InvalidInputException(
                        "the role admin may touch every source and feed, so its token can't name any");
            }
        } else if (roles.contains(Role.FILLS) && sources.isEmpty()) {
            throw unnamed(Role.FILLS, "sources");
        } else if (roles.contains(Role.PRICES) && feeds.isEmpty()) {
            throw unnamed(Role.PRICES, "feeds");
        } else if (!roles.contains(Role.FILLS) && !sources.isEmpty() && !sources.contains("*")) {
            throw ignored(Role.FILLS, "sources");
        } else if (!roles.contains(Role.PRICES) && !feeds.isEmpty() && !namesEveryFeed()) {
            throw ignored(Role.PRICES, "feeds");
        }
    }

    /** Leaves out the names that limit none of these roles, which release 0.5.0 accepted. */
    public Scope inEffectFor(Set<Role> roles) {
        return new Scope(
                roles.contains(Role.FILLS) ? sources : List.of(), roles.contains(Role.PRICES) ? feeds : List.of());
    }

    private static InvalidInputException ignored(Role role, String what) {
        return new InvalidInputException(
                "%2$s limit only the role %1$s, which this token lacks: leave out --%2$s, or the field '%2$s'. The role read always sees every account"
                        .formatted(role.label(), what));
    }

    private static InvalidInputException unnamed(Role role, String what) {
        return new InvalidInputException(
                "a token with the role %s must name its %s: give --%2$s, or the field '%2$s'. The name '*' stands for all"
                        .formatted(role.label(), what));
    }

    boolean namesSource(String source) {
        return matches(sources, source);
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
