package org.shortfall.model;

import java.util.List;

/**
 * The sources and the feeds that an API token may touch. A name that ends in {@code *} stands for all that start so. A token that
 * names none may use any, but it closes no source, and a feed of its prices only that feed's instruments.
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
