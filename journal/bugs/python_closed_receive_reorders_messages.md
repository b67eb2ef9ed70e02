**What can be fixed** is the silence. An independent study of 9eaccee6, made by a model, pointed out that the program can be told.

| option | verdict |
|---|---|
| `close` raises, and a dropped request leaves a failure in its message's place. | The study's design. It needs two rules, loses a confirmed message in the second, and raises in clean-up code that never receives again. |
| The next receive fails once, and the one after it gets the message. | With two readers, one would get the error, and the other the message out of order without any. |
| **The receive that gets the message raises `Overtaken`, with the message in its buffer.** | Chosen. It is one rule in `Receives::offer`, however the earlier receive was given up, and nothing is lost. |

A receive counts as passed once a later one may be shown its message. So if a signal then takes that later result back too, the error is needless.

**Test.** The scenario of this name closes, drops and cancels the earlier receive.
