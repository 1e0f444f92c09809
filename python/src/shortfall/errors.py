"""The ways in which a call fails."""


class ShortfallError(Exception):
    """A call failed."""


class Unavailable(ShortfallError):
    """No site answered in time. An input may or may not be saved, so send the same rows again."""


class Rejected(ShortfallError):
    """A node refused the request, and nothing changed. `status` is the HTTP status, such as 403 for a missing role.

    `row` is the row at fault, counting from 1, if the node named one.
    """

    def __init__(self, status: int, message: str, row: int | None = None) -> None:
        super().__init__(message)
        self.status = status
        self.row = row
