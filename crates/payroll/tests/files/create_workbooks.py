"""Writes workbooks.zip, the fixture of writers.rs.

Needs XlsxWriter, openpyxl and LibreOffice. Both libraries write each case, and LibreOffice
calculates and saves the file of openpyxl again.
"""

import subprocess
import tempfile
import zipfile
from dataclasses import dataclass, field
from pathlib import Path

import openpyxl
import xlsxwriter
from openpyxl.cell.rich_text import CellRichText, TextBlock
from openpyxl.cell.text import InlineFont
from openpyxl.formatting.rule import FormulaRule
from openpyxl.styles import Font

ACCOUNTING = r'_("$"* #,##0.00_);_("$"* \(#,##0.00\);_("$"* "-"??_);_(@_)'


@dataclass
class Cell:
    value: str | float
    number_format: str = "General"
    is_struck: bool = False
    color: str = "000000"
    struck_prefix: str = ""


@dataclass
class Case:
    """Changes to BASE_CELLS."""

    cells: dict[str, Cell] = field(default_factory=dict)
    column_widths: dict[str, float] = field(default_factory=dict)
    hidden_column: str = ""
    hidden_row: int = 0
    merge: str = ""
    conditional_strike: str = ""
    is_sheet_hidden: bool = False


def create_row(number: int, *values: str | float | Cell) -> dict[str, Cell]:
    return {
        f"{column}{number}": value if isinstance(value, Cell) else Cell(value)
        for column, value in zip("ABCDE", values, strict=False)
        if value != ""
    }


BASE_CELLS = (
    create_row(1, "Payroll & bonuses, January")
    | create_row(2, "Reference", "External ID", "Amount", "Gross", "Deductions")
    | create_row(3, "E-1", "e1", 50.1, 4250.1, 4200)
    | create_row(4, "E-2", "e2", 1500, 1800, 300)
)

CASES = {
    "report": Case(
        create_row(4, "Engineering", " ", " ", " ", " ")
        | create_row(5, "E-2", Cell(2, r"\e0"), Cell(1500, ACCOUNTING), 1800, 300)
        | create_row(6, "E-3", "e3", Cell(0, ACCOUNTING), 0, 0)
        | create_row(7, "Total", "", Cell(1550.1, ACCOUNTING), 6050.1, 4500)
        | create_row(9, "Approved by:", "Ann Smith", Cell(46415, "dd/mm/yyyy")),
        hidden_column="E",
        merge="A1:E1",
    ),
    "formulas": Case(
        {f"C{row}": Cell(f"=D{row}-E{row}") for row in (3, 4, 5)}
        | {"B4": Cell('="e"&2'), "C6": Cell('=IF(D6="","",D6-E6)'), "C7": Cell("=SUM(C3:C6)")}
    ),
    "error": Case({"C3": Cell("=1/0")}),
    "hidden_column": Case(hidden_column="C"),
    "zero_width": Case(column_widths={"C": 0.1}),
    "hidden_row": Case(hidden_row=4),
    "hidden_sheet": Case(is_sheet_hidden=True),
    "merge": Case(merge="C3:C4"),
    "struck": Case({"C4": Cell(1500, is_struck=True)}),
    "struck_run": Case({"B4": Cell("2", struck_prefix="e")}),
    "struck_by_rule": Case(conditional_strike="A4:E9"),
    "white": Case({"C4": Cell(1500, color="FFFFFF")}),
    "empty_format": Case({"C4": Cell(1500, ";;;")}),
    "scaled": Case({"C4": Cell(1500, "#,##0.0,")}),
    "currencies": Case({"C3": Cell(50.1, "[$USD] 0.00"), "C4": Cell(1500, "[$JPY] 0")}),
}


def write_with_xlsxwriter(case: Case, path: Path) -> None:
    with xlsxwriter.Workbook(path) as workbook:
        workbook.add_worksheet("Cover")
        sheet = workbook.add_worksheet("Payroll")
        struck = workbook.add_format({"font_strikeout": True})
        if case.merge:
            sheet.merge_range(case.merge, "", workbook.add_format())
        for name, cell in (BASE_CELLS | case.cells).items():
            properties = {
                "num_format": cell.number_format,
                "font_strikeout": cell.is_struck,
                "font_color": f"#{cell.color}",
            }
            if cell.struck_prefix:
                sheet.write_rich_string(name, struck, cell.struck_prefix, cell.value)
            else:
                sheet.write(name, cell.value, workbook.add_format(properties))
        for column, width in case.column_widths.items():
            sheet.set_column(f"{column}:{column}", width)
        if column := case.hidden_column:
            sheet.set_column(f"{column}:{column}", options={"hidden": True, "level": 1})
        if case.hidden_row:
            sheet.set_row(case.hidden_row - 1, options={"hidden": True})
        if case.conditional_strike:
            rule = {"type": "formula", "criteria": "=$E4=300", "format": struck}
            sheet.conditional_format(case.conditional_strike, rule)
        if case.is_sheet_hidden:
            sheet.hide()


def write_with_openpyxl(case: Case, path: Path) -> None:
    workbook = openpyxl.Workbook()
    sheet = workbook.create_sheet("Payroll")
    for name, cell in (BASE_CELLS | case.cells).items():
        if cell.struck_prefix:
            prefix = TextBlock(InlineFont(strike=True), cell.struck_prefix)
            sheet[name] = CellRichText(prefix, str(cell.value))
        else:
            sheet[name] = cell.value
        sheet[name].number_format = cell.number_format
        sheet[name].font = Font(strike=cell.is_struck, color=cell.color)
    if case.merge:
        # `merge_cells` would delete the covered values.
        sheet.merged_cells.add(case.merge)
    for column, width in case.column_widths.items():
        sheet.column_dimensions[column].width = width
    if case.hidden_column:
        sheet.column_dimensions.group(case.hidden_column, hidden=True)
    if case.hidden_row:
        sheet.row_dimensions[case.hidden_row].hidden = True
    if case.conditional_strike:
        rule = FormulaRule(["$E4=300"], font=Font(strike=True))
        sheet.conditional_formatting.add(case.conditional_strike, rule)
    if case.is_sheet_hidden:
        sheet.sheet_state = "veryHidden"
    workbook.save(path)


def main() -> None:
    with tempfile.TemporaryDirectory() as directory:
        root = Path(directory)
        for writer, write_case in (
            ("xlsxwriter", write_with_xlsxwriter),
            ("openpyxl", write_with_openpyxl),
        ):
            (root / writer).mkdir()
            for name, case in CASES.items():
                write_case(case, root / writer / f"{name}.xlsx")
        profile = f"-env:UserInstallation={(root / 'profile').as_uri()}"
        command = ["soffice", profile, "--headless", "--convert-to", "xlsx", "--outdir"]
        subprocess.run([*command, root / "libreoffice", *root.glob("openpyxl/*")], check=True)
        output_path = Path(__file__).with_name("workbooks.zip")
        with zipfile.ZipFile(output_path, "w", zipfile.ZIP_DEFLATED) as archive:
            for path in sorted(root.glob("*/*.xlsx")):
                archive.write(path, path.relative_to(root))


if __name__ == "__main__":
    main()
