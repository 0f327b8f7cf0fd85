# Valid mail is refused, and large cleartext accepted

**Found by** two independent testers (models).

**A `From` name in a legacy character set got 554.** net/mail decodes three character sets. A relay needs no name, so it now passes the others through: at intake, for pushes, and in IMAP's `ENVELOPE`. Test: `TestAuthorNameMayHaveAnyCharacterSet`.

**Above 256 KiB, four valid forms got 523, and a crafted cleartext passed.** The streaming check took the first armor line anywhere, even in the header, knew no transfer encoding, and had its own rules for packets. It now follows the MIME structure to the second part, decodes that, and gives the packets without their contents to the function that judges small mail. Test: `TestStreamCheckAgreesOnEveryForm`.

**Cost.** One more buffer of 32 KiB per large message.
