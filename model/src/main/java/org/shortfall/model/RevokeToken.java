package org.shortfall.model;

/** Ends an API token for good, even one whose issue has yet to arrive. */
public record RevokeToken(String name) implements Input.ForEveryShard {
    public RevokeToken {
        Limits.name("the token's name", name);
    }
}
