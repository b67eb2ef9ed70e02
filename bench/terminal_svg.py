"""Draws a command's output as a terminal: sennit top --once | python3 bench/terminal_svg.py 'sennit top' >top.svg"""

import sys
from html import escape

COLUMN, ROW, MARGIN = 8, 20, 16  # in pixels


def svg_of(lines: list[str]) -> str:
    width, height = COLUMN * max(map(len, lines)) + 2 * MARGIN, ROW * len(lines) + 2 * MARGIN
    # Viewers differ in whether they keep runs of ordinary spaces.
    texts = (escape(line).replace(" ", "\N{NO-BREAK SPACE}") for line in lines)
    return "\n".join(
        [
            f'<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 {width} {height}" width="{width}" height="{height}"',
            '     font-family="DejaVu Sans Mono, Menlo, Consolas, monospace" font-size="13" fill="#e6edf3">',
            '<rect width="100%" height="100%" rx="8" fill="#161b22"/>',
            *(f'<text x="{MARGIN}" y="{MARGIN + ROW * row - 5}">{text}</text>' for row, text in enumerate(texts, 1)),
            "</svg>",
        ]
    )


if __name__ == "__main__":
    print(svg_of([f"$ {sys.argv[1]}", *sys.stdin.read().splitlines()]))
