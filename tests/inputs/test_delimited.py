"""CSV files as people and spreadsheets write them: read right, or refused with the fix."""

import csv
import random
import re

import pytest

from farspan.errors import BadInput
from farspan.inputs import delimited, lines
from tests.inputs.support import read, write

BY_POSITION = {"user_column": "2", "item_column": "3", "value_column": "none"}
ONE_OF_TWO = {"u1": {"a": 5}, "u2": {}}
EXPECTED = {"007": {"NA": 1.5, "null": 2}, "7": {"NA": 1200}}


@pytest.mark.parametrize(
    "text",
    [
        "user,item,value\n007,NA,1\n7,NA,1200\n007,null,2\n007,NA,0.5\n",
        "007,NA,1.5\n7,NA,1.2e3\n007,null,+2",
        "007\tNA\t1.5\n7\tNA\t1200\n007\tnull\t2\n",
        "\ufeffUser ID;Item ID;Rating\r\n007;NA;1,5\r\n7;NA;1.200\r\n007;null;2\r\n;;\r\n",
        "Kunde;Artikel;Menge\r007;NA;1,5\r7;NA;1200\r007;null;2\r",
        'user,item,value\n"007","NA","1.5"\n7,NA,"1,200"\n007,null,2\n',
        'user,item,value\n007,NA,"1,5"\n7,NA,1200\n007,null,2\n',
        "Plays, March\n\nuser,item,value\n007,NA,1.5\n\n7,NA,1200\n  \n007,null,2\n",
        "Plays;;\nsep=;\nuser;item;value\n007;NA;1.5\n7;NA;1200\n007;null;2\n",
        "user, item, value\n007 , NA, 1.5\n7, NA, 1200\n007, null, 2 \n",
        ",count,time,item,user\n0,1.5,9,NA,007\n1,1200,9,NA,7\n2,2,9,null,007\n",
        "user,item,value\n007,NA,1.5\nuser,item,value\n7,NA,1200\n007,null,2\n",
        'user,item,value,note\n007,NA,1.5,"two\nlines"\n7,NA,1200,\n007,null,2,x\n',
        "user;item;value\n007;NA;1,5\n7;NA;1\xa0200\n007;null;2\n",
        '"user", "item", "value"\n"007", "NA", 1.5\n "7", "NA" , "1,200"\n007, "null", 2',
        'user,item,value,note\n007,NA,1.5,12" single\n7,NA,1200,"A" side\n007,null,2,"a, ""b"""\n',
        "Plays in March\nuser, item, plays\n007, NA, 1.5\n7, NA, 1200\n007, null, 2\n",
        "Export, March\n007;NA;1,5\n7;NA;1200,0\n007;null;2,0\n",
        "# made on Monday, at noon, by hand\n007,NA,1.5\n7,NA,1200\n007,null,2\n",
        "item_id:token\tuser_id:token\trating:float\nNA\t007\t1.5\nNA\t7\t1200\nnull\t007\t2\n",
        "items,users,counts\nNA,007,1.5\nNA,7,1200\nnull,007,2\n",
        "id,term,tf\n007,NA,1.5\n7,NA,1200\n007,null,2\n",
        "product_code,customer_no,qty\nNA,007,1.5\nNA,7,1200\nnull,007,2\n",
        "row,song,listener,plays\n1,NA,007,1.5\n2,NA,7,1200\n3,null,007,2\n",
        ",candidate,question,score\n0,007,NA,1.5\n1,7,NA,1200\n2,007,null,2\n",
        "007,NA,1.5,\n7,NA,1200,\n007,null,2,\n",
    ],
)
def test_the_same_rows_however_they_are_written(tmp_path, text):
    assert read(write(tmp_path, "a.csv", text)) == EXPECTED


@pytest.mark.parametrize(
    "text", ["u1,a\nu1,a\n", "user,item\nu1,a\nu1,a\n", "user,item,timestamp\nu1,a,5\nu1,a,6\n"]
)
def test_without_values_lines_are_counted(tmp_path, text):
    assert read(write(tmp_path, "a.csv", text)) == {"u1": {"a": 2}}


@pytest.mark.parametrize(
    ("text", "message"),
    [
        ("t\nuser,item,value\nu,a,1\n\n,,\nu,b,NaN\n", "line 6: the value is nan"),
        ("u1,a,-inf\nu2,a,1\n", "line 1: the value is -inf"),
        ("u1,a,lots\nu2,b,1\n", "line 1: the value 'lots' is not a number"),
        ("user,item,value\nu,a,\n", "line 2: the value '' is not a number"),
        ("user,item,value\nu,a,1\nv,,1\n", "line 3: the item is missing"),
        ("user,item,value\nu,a,1\n,b,1\n", "line 3: the user is missing"),
        ("user,item,value\nu,a,1\nu,b,1,5\n", "line 3: expected 3 fields"),
        ("u1,a\nu2,a,1\nu3,b,1\n", "line 2: expected 2 fields"),
        ('user,item,value,note\nu,a,1,"x\ny"\nu,b,?,\n', "line 4: the value '?'"),
        ('user,item,value,note\nu,a,1,"x\nu,b,1,y\n', "line 2: a field starts with a quote"),
        ('user,item,value,note\nu,a,1,"x\nu,b,1,"y\nu,c,1,\n', "line 2: a field starts with a"),
        ('user\titem\nu\t"a\nb"\nu\t"cut sho', "line 4: a field starts with a quote"),
        ("u1,Film a,5\nu2,Film b,3\nu4,Film 1,000,4\n", "line 3: expected 3 fields"),
        ("u1;a;1,5\nu2;b;2,5\nu4;c;d;3,5\n", "line 3: expected 3 fields"),
        ("user,item\nu1,a\nitem,user\nb,u2\n", "line 3: the header changes here"),
        ("u1,a\nuser,item\nu2,b\n", "line 1: 'u1,a' may be data"),
        ("user,item\nu,1\n#REF!,2\n", "line 3: the user is missing (#REF!)"),
        ("user,item\nu,1\nTotal,1\n", "line 3: the user 'Total' looks like a spreadsheet's total"),
        ("user,item,date\nu,a,1\n,,2\n", "line 3: the user is missing"),
        ("u1\ta\t5\n\\N\ta\t1\n", "line 2: the user is missing (\\N)"),
        ("user,item\n1,a\nNA,a\n", "line 3: the user is missing (NA)"),
        ("user,item\nu,99999\nu,1e+05\n", "line 3: the item '1e+05' is a number as"),
        ("user,item\nu,6\nu,7.0\n", "line 3: the item '7.0' is a number as"),
        ("user,item\nu,A7\nu,1.23457E+11\n", "line 3: the item '1.23457E+11' is a number as"),
        ("user,item\nu,\xe9\nu,e\u0301\n", "line 3: the item 'e\\u0301' is not in Unicode's"),
        ("user,item\nu,a b\nu,a\xa0b\n", "line 3: the item 'a\\xa0b' has a null, no-break"),
        ('"user"\t"item"\t"n"\n"1"\t"u"\t"a"\t5\n', "line 2: expected 3 fields, but each line"),
        ("user;item;value\nu;a;1,5\nu;b;2.5\n", "line 3: the value '2.5' is not a number"),
    ],
)
def test_errors_name_the_file_and_line(tmp_path, text, message):
    with pytest.raises(BadInput, match=re.escape(f"a.csv, {message}")):
        read(write(tmp_path, "a.csv", text))


@pytest.mark.parametrize(
    ("text", "fix", "options", "expected"),
    [
        ("user;item;n\nu;a;1.234\n", "--decimal", {"decimal": ","}, {"u": {"a": 1234}}),
        ("user\titem\tn\nu\ta\t1,234\n", "--decimal", {"decimal": ","}, {"u": {"a": 1.234}}),
        ("who,what\nann,pear\n", "--header", {"header": True}, {"ann": {"pear": 1}}),
        ("1\t2\t5\t88125\n", "--value-column", {"value_column": "3"}, {"1": {"2": 5}}),
        ("user,item,a,b\nu,i,2,3\n", "--value-column", {"value_column": "none"}, {"u": {"i": 1}}),
        (
            "user,item\nu,é\n".encode("cp1252"),
            "--encoding",
            {"encoding": "cp1252"},
            {"u": {"é": 1}},
        ),
        ("user,item\nu,7.0\n", "--verbatim-ids", {"verbatim_ids": True}, {"u": {"7.0": 1}}),
        ("007 NA 1.5\n", "--delimiter space", {"delimiter": "space"}, {"007": {"NA": 1.5}}),
        (" u1  a   5 \n", "--delimiter space", {"delimiter": " "}, {"u1": {"a": 5}}),
        ("u1 a 1,5\n", "--delimiter space", {"delimiter": " "}, {"u1": {"a": 1.5}}),
        ("1::A: b, c::5\n", "--delimiter '::'", {"delimiter": "::"}, {"1": {"A: b, c": 5}}),
        ("u1\x01a\x015\n", "--delimiter", {"delimiter": r"\001"}, {"u1": {"a": 5}}),
        ("u1¦a¦5\n", "--delimiter", {"delimiter": "¦"}, {"u1": {"a": 5}}),
        ("u1\ta, b\n", "tab and comma", {"delimiter": "tab"}, {"u1": {"a, b": 1}}),
        (
            'user,item,n\nu,"12\\" a\\\\b, c",3\nu,d\\e,1\n',
            "--quoting backslash",
            {"quoting": "backslash"},
            {"u": {'12" a\\b, c': 3, "d\\e": 1}},
        ),
        (
            'u1\t"odd" trio\t1\nu1\todd trio\t2\n',
            "--quoting none",
            {"quoting": "none"},
            {"u1": {'"odd" trio': 1, "odd trio": 2}},
        ),
        ("Plays, May\nuser,item\nu,a\n", "--skip-lines 1", {"skip_lines": 1}, {"u": {"a": 1}}),
        ("u0;a;5\nu1,a,5\nu2,a,0\nu2,b,0\n", "--skip-lines 1", {"skip_lines": 1}, ONE_OF_TWO),
        ("u1,a,1700000005\n", "may be times", {"value_column": "none"}, {"u1": {"a": 1}}),
        ("2027-01-05,u1,7\n", "may be times", BY_POSITION, {"u1": {"7": 1}}),
        ("0,u,7\n1,u,7\n2,u,7\n3,u,7\n", "line numbers", BY_POSITION, {"u": {"7": 4}}),
        ("id1,id2\nu1,a\n", "--header", {"header": True}, {"u1": {"a": 1}}),
        ("user:item\nu:a\n", "--delimiter", {"delimiter": ":"}, {"u": {"a": 1}}),
    ],
)
def test_an_ambiguous_file_is_refused_with_its_fix(tmp_path, text, fix, options, expected):
    path = write(tmp_path, "a.csv", text)
    with pytest.raises(BadInput, match=fix):
        read(path)
    assert read(path, **options) == expected


@pytest.mark.parametrize(
    "name",
    [
        "created_at",
        "viewedAt",
        "event_ts",
        "event_time",
        "unixReviewTime",
        "Order Date",
        "DATEADDED",
        "tstamp",
    ],
)
def test_a_moment_is_not_taken_as_the_value(tmp_path, name):
    assert read(write(tmp_path, "a.csv", f"user,item,{name}\nu,a,17\n")) == {"u": {"a": 1}}


@pytest.mark.parametrize("name", ["playtime_forever", "watch_time", "times_played", "listen_count"])
def test_an_amount_that_sounds_like_a_moment_is_the_value(tmp_path, name):
    assert read(write(tmp_path, "a.csv", f"user,item,{name}\nu,a,17\n")) == {"u": {"a": 17}}


@pytest.mark.parametrize(
    "name",
    ["order_id", "orderid", "sessionId", "event_type", "year", "sentiment", "screen_time", ""],
)
def test_an_unknown_name_is_the_value_only_when_asked_for(tmp_path, name):
    path = write(tmp_path, "a.csv", f"listener_id,song_id,{name}\nu,a,17\n")
    with pytest.raises(BadInput, match="--value-column"):
        read(path)
    assert read(path, value_column=name or "3") == {"u": {"a": 17}}


def test_lines_and_quotes_are_followed_across_blocks(tmp_path, monkeypatch):
    monkeypatch.setattr(
        delimited,
        "read_blocks",
        lambda file, encoding, size=50, skip_lines=0: lines.read_blocks(
            file, encoding, size, skip_lines
        ),
    )
    text = "user,item,value,note\n" + 'u,a,1,"x\ny"\n' * 100
    assert read(write(tmp_path, "a.csv", text)) == {"u": {"a": 100}}
    with pytest.raises(BadInput, match="line 202: the value is inf"):
        read(write(tmp_path, "a.csv", text + "u,a,inf,\n"))


@pytest.mark.parametrize("text", ["\n", "user,item,value\n"])
def test_a_file_without_records_is_an_empty_site(tmp_path, text):
    assert read(write(tmp_path, "a.csv", text)) == {}


@pytest.mark.parametrize("delimiter", ["\t", ";", ",", "|", " "])
@pytest.mark.parametrize("quoting", [csv.QUOTE_MINIMAL, csv.QUOTE_ALL])
def test_whatever_a_csv_writer_quotes_is_read_back(tmp_path, delimiter, quoting):
    draw = random.Random(0)
    items = ["".join(draw.choices('a\xe9"" ,;|\t\n', k=6)).strip() or "a" for _ in range(500)]
    with (tmp_path / "a.csv").open("w", encoding="utf-8", newline="") as file:
        writer = csv.writer(file, delimiter=delimiter, quoting=quoting)
        writer.writerows([("user", "item"), *enumerate(items)])
    rows = read(tmp_path / "a.csv", delimiter=delimiter)
    assert rows == {str(user): {item: 1} for user, item in enumerate(items)}


@pytest.mark.parametrize(
    "header",
    [
        "candidate,question,answer",
        "user,a,b",
        "user,10,20",
        ",a,b",
        "0,1,2",
        "id,foo,bar,count",
        "bought_product,buying_customer,count",
        "user,total_plays",
        "item,total",
        "user_id,user_name,item",
    ],
)
def test_order_does_not_decide_against_a_header(tmp_path, header):
    line = ",".join(["u1", "5", "3", "2"][: header.count(",") + 1])
    with pytest.raises(BadInput, match=r"--\w+-column|--header"):
        read(write(tmp_path, "a.csv", f"{header}\n{line}\n"))


@pytest.mark.parametrize(
    ("text", "expected"),
    [
        ("col1,col2\n1,2\n", {"1": {"2": 1}}),
        ("A3SGX7,B001E4\nA1D87F,B008K3\n", {"A3SGX7": {"B001E4": 1}, "A1D87F": {"B008K3": 1}}),
        ('u1\t"Film\ntwo"\t1\nu1\tFilm a\t5\n', {"u1": {"Film\ntwo": 1, "Film a": 5}}),
        ("user,term\n1,2.0\n1,none\n1,web\n", {"1": {"2.0": 1, "none": 1, "web": 1}}),
        ("user,item\n12e45,1.5\n", {"12e45": {"1.5": 1}}),
    ],
)
def test_odd_but_plain_files_need_no_option(tmp_path, text, expected):
    assert read(write(tmp_path, "a.csv", text)) == expected


@pytest.mark.parametrize("delimiter", ["t", "tabs", r"\s+", '"', ""])
def test_a_delimiter_that_would_split_words_is_refused(tmp_path, delimiter):
    with pytest.raises(BadInput, match="the delimiter is"):
        read(write(tmp_path, "a.tsv", "u1\tbeat\t5\n"), delimiter=delimiter)


@pytest.mark.parametrize("twin", ["ANN", "ann.", "\uff41nn"])
def test_ids_that_nearly_match_stay_apart_with_a_warning(tmp_path, caplog, twin):
    rows = read(write(tmp_path, "a.csv", f"user,item\nann,a\n{twin},a\n"))
    assert rows == {"ann": {"a": 1}, twin: {"a": 1}}
    assert [m.count(f"line 3: warning: 'ann' and '{twin}'") for m in caplog.messages] == [1]
