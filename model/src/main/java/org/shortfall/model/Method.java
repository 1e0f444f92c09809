package org.shortfall.model;

/** How an account's requirement is computed. */
public enum Method {
    RULES,
    PORTFOLIO
}
